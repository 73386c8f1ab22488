"""Tube 007 has run on `w` and tube 7 on `v`. Their user repeats the sheet on a laptop. CONTROL=1: the second tube is 8."""

from steps import *


def case_a_repeat_gives_the_first_jobs():
    with Rig() as rig:
        alice = rig.add_user()
        rig.add_worker("w", alice), rig.add_worker("v", alice)
        second_machine(rig), rig.cli("add", "v", rig.addresses["v"], user="laptop")
        second = 8 if os.environ.get("CONTROL") else 7
        sheet = rig.sheet(["worker,task,key,tag", "w,reagent,007,a", f"v,reagent,{second},b"])
        rig.cli("batch", sheet, "--again")  # The earlier build needed no --again.
        done = rig.cli("batch", sheet, user="laptop", ok=False)
        need(done.returncode == 0, f"exit {done.returncode}: {done.stderr.strip()[:220]!r}")


main(globals())

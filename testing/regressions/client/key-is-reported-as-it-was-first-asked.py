"""On a second machine, a user asks for `w/fc1`, and later collects the sheet that has FC1. CONTROL=1: they ask for `w/FC1`."""

from steps import *


def case_a_row_is_saved_under_its_key():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        sheet = rig.sheet(["worker,task,key,tag", "w,reagent,FC1,a"])
        rig.cli("batch", sheet)
        rig.cli("status", "w/FC1" if os.environ.get("CONTROL") else "w/fc1", user="laptop")
        job = rig.job("batch", sheet, "--out", "results", user="laptop")
        need(
            (rig.dir / "results/FC1").exists(),
            f"exit {job['rc']}, with the key {job['key']!r} and in {job['out']}",
        )


main(globals())

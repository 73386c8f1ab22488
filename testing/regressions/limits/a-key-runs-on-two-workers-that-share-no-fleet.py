"""One key goes to two workers, from a home that knows only the second. CONTROL=1 uses one home."""

from sites import *


def case_a_reagent_runs_once():
    with Rig() as rig:
        alice = rig.add_user()
        rig.add_worker("w", alice), rig.add_worker("v", alice)
        second_machine(rig), rig.cli("remove", "w", user="laptop")
        rig.cli("add", "v", rig.addresses["v"], user="laptop")
        rig.cli("run", "w", *FC1)
        rig.cli("run", "v", *FC1, user="alice" if os.environ.get("CONTROL") else "laptop", ok=False)
        started_once(rig)


main(globals())

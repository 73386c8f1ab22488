"""A key is spent by a cancel, and the task then loses `require_key`."""

from rig import *
from steps import *


def case_a_key_that_never_will_run_stays_spent_when_its_task_loses_require_key():
    with Rig(relays=1) as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        if os.environ.get("CONTROL"):
            rig.cli("worker", "pause", "--dir", rig.folders["w"])
            rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1")
        rig.cli("cancel", "w/FC1", ok=False)
        rig.cli("worker", "resume", "--dir", rig.folders["w"])
        need(
            "it never will" in rig.cli("status", "w/FC1", ok=False).stdout, "the cancel should spend the key"
        )
        change_tasks(rig, "require_key = true\n", "")
        again = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", user="bob")
        still = "it never will" in rig.cli("status", "w/FC1", ok=False).stdout
        need(
            not rig.starts(),
            f"the colleague's job {again['state']}; status still says 'it never will': {still}",
        )


main(globals())

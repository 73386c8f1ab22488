"""Two machines leave one sheet for a worker that is off. Its step without a key must run once.

CONTROL=1 keeps the worker on.
"""

from retries import *


def case_both_leave_the_sheet():
    with Rig() as rig:
        lab(rig), second_machine(rig)
        sheet = rig.sheet([HEADER, "w,use,FC1,reagent,", "w,take,,step,sealrun://w/FC1/x"])
        CONTROL or stop(rig)
        for home in ("alice", "laptop"):
            rig.cli("batch", sheet, "--leave", "--wait", "60s", user=home)
        CONTROL or start(rig)
        jobs = [batch(rig, sheet, user=home)[1]["job"][:12] for home in ("alice", "laptop")]
        need(
            rig.starts() == {"reagent": 1, "step": 1},
            f"starts: {dict(rig.starts())}; the step's jobs: {jobs}",
        )


main(globals())

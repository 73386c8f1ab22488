"""Two steps of 50 MiB queue on a disk of 200 MiB, the local one first. CONTROL=1: the remote one is first."""

from pipelines import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_local_step_ahead_of_a_remote_one():
    with lab() as (rig, disk):
        make(rig, "w", "near", 50)
        make(rig, "v", "far", 50)
        for index in range(6):
            take(rig, f"busy{index}", "w/tiny")
        steps = [("local", "w/near"), ("remote", "v/far")]
        for step in reversed(steps) if CONTROL else steps:
            take(rig, *step)
            time.sleep(2)
        drains(rig, disk, "local", "remote")


main(globals())

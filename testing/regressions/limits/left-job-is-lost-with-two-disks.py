"""Two of three nodes lose their disks while a job is left for a worker that is off. In the control only one does."""

from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_left_job_that_one_mirror_still_has_runs():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        stop(rig)
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", "--wait", "30s")
        time.sleep(3)
        for index in range(1 + TRIGGER):
            empty_node(rig, index)
        start(rig)
        until(lambda: rig.starts()["FC1"], "the left job's start", 30)


main(globals())

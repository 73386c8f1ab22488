"""Two of three nodes lose their disks while a job is left for a worker that is off. A copy of the worker may have run it on
those two, so it is unknown, and does not start even when the owner resumes. In the control only one disk is lost."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_its_user_is_told():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        stop(rig)
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", "--wait", "30s")
        time.sleep(3)
        for index in range(1 + TRIGGER):
            empty_node(rig, index)
        start(rig)
        end_pauses(rig, "w")
        end = rig.job("wait", "w/FC1", "--wait", "60s")
        rig.cli("run", "w", "reagent", "tag=next", "--key", "next", "--wait", "60s")
        expected = ("unknown", None, 0) if TRIGGER else ("succeeded", True, 1)
        need((end["state"], end["started"], rig.starts()["FC1"]) == expected, f"{end}, after {rig.starts()}")


main(globals())

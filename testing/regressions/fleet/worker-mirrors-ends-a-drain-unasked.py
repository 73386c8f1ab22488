"""A drained worker takes no job after its mirrors are changed. CONTROL=1 leaves them alone."""

from moves import *


def case_a_drain_outlasts_a_change_of_mirrors():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        rig.cli("worker", "drain", "--dir", "w")
        if os.environ.get("CONTROL") != "1":
            move_to(rig, ["own"])
        job = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "5s")
        need(not rig.starts()["FC1"], f"nobody reloaded or restarted the worker, and FC1 has {job['state']}")


main(globals())

"""A worker's clock was once 30 days ahead for a moment. Weeks later, a laptop that has been away can still leave jobs."""

from calendars import *


def case_a_left_job_runs():
    with lab_after_a_glitch() as rig:
        stop(rig)
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", user="laptop")
        start(rig)
        job = rig.job("wait", "w/FC1", "--wait", "20s", user="laptop")
        need(
            job["state"] == "succeeded",
            f"left for 7 days, and read 1 s later with every clock right, it is {job['state']}: {job['note']}",
        )


main(globals())

"""A worker's clock was once 30 days ahead for a moment. Weeks later, a laptop that has been away can still leave cancels."""

from calendars import *


def case_a_left_cancel_stops_a_queued_reagent():
    with lab_after_a_glitch() as rig:
        at = ("--dir", rig.folders["w"])
        rig.cli("worker", "pause", *at)
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1")
        stop(rig)
        cancel = rig.job("cancel", "w/FC1", "--leave", user="laptop")
        need(cancel["cancel_left"], f"set-up: {cancel}")
        start(rig)
        answer = rig.job("wait", cancel["job"], "--wait", "20s", user="laptop")
        rig.cli("worker", "resume", *at)
        job = rig.job("wait", "w/FC1", "--wait", "30s")
        need(
            not rig.starts()["FC1"],
            f"the cancel was left before the worker came back, and the reagent is {job['state']}. "
            f"The cancel got {answer.get('state')}: {answer.get('note')}",
        )


main(globals())

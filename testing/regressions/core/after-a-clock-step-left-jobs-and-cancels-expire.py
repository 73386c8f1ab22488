#!/usr/bin/env python3
"""A worker's clock is wrong for a few seconds, and is then put right. Later it is off, and users leave a job or a cancel."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def glitch(rig, set_clock):
    for offset in ("+0" if CONTROL else "+365d", "+0"):
        set_clock(offset)
        time.sleep(2)
        rig.cli("worker", "status", "--dir", rig.folders["w"])


def case_a_left_job_runs():
    with Rig() as rig:
        env, set_clock = wall_clock(rig, "+0")
        rig.add_worker("w", rig.add_user(), env=env)
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0")
        glitch(rig, set_clock)
        stop(rig)
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave")
        rig.start_worker("w", env)
        time.sleep(5)
        job = rig.job("status", "w/FC1")
        need(
            job["state"] == "succeeded",
            f"left for 7 days, and read 1 s later with every clock right, it is {job['state']}: {job['note']}",
        )


def case_a_left_cancel_stops_a_left_job():
    with Rig() as rig:
        env, set_clock = wall_clock(rig, "+0")
        rig.add_worker("w", rig.add_user(), env=env)
        second_machine(rig)
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0", user="laptop")
        glitch(rig, set_clock)
        rig.cli(
            "run", "w", "reagent", "tag=FC2", "--key", "FC2"
        )  # Only the desktop has spoken to the worker since.
        stop(rig)
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave")
        cancel = rig.job("cancel", "w/FC1", "--leave", user="laptop")
        need(cancel["rc"] == 14 and cancel["cancel_left"], f"set-up: {cancel}")
        rig.start_worker("w", env)
        time.sleep(5)
        need(not rig.starts()["FC1"], "the cancel was left before the worker came back, and the reagent ran")


main(globals())

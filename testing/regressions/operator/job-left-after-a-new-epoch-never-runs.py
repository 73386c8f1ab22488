#!/usr/bin/env python3
"""A worker begins a new epoch with its disk intact, and is level again. Later it is off, and a user leaves a job for it."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def status(rig):
    done = rig.cli("worker", "status", "--dir", rig.folders["w"], "--json", ok=False)
    return json.loads(done.stdout) if done.returncode == 0 else {"state": None, "journal": {"mirrors": []}}


def is_level_on(rig, count):
    said = status(rig)
    rows = [(row["role"], row["state"], row["lag"]) for row in said["journal"]["mirrors"]]
    return rows == [("member", "answering", 0)] * count and said["short_of_copies"] == 0


def case_a_job_that_was_left_runs():
    with Rig(relays=3) as rig:
        rig.add_worker("w", far_user(rig))
        rig.cli("run", "w", "spend", "tag=first")
        stop(rig)
        for index in (0,) if CONTROL else (0, 1):
            empty_node(rig, index)
        time.sleep(3)
        start(rig)
        until(lambda: is_level_on(rig, 3), "level")
        stop(rig)

        left = rig.job("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave")
        start(rig)
        time.sleep(8)
        shown = rig.job("status", "w/FC1")
        need(
            left["rc"] != 0 or rig.starts()["FC1"] == 1,
            f"it was left, and never ran; status says {shown['state']}, left until {shown.get('left_until')}, and wait says {rig.job('wait', 'w/FC1')['state']}",
        )


main(globals())

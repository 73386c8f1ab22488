"""A step that joins 300 results, and was left beside one of its sources, must be the same work afterwards.

CONTROL=1 joins 256.
"""

from retries import *

COUNT = 256 if CONTROL else 300


def leave_a_retry(rig, key):
    lab(rig), second_machine(rig), mark(rig, "broken", "S7")
    sources = "|".join(f"sealrun://w/S{row}/x" for row in range(COUNT))
    sheet = rig.sheet(
        [HEADER, *(f"w,make,S{row},S{row}," for row in range(COUNT)), f"w,join,{key},join,{sources}"]
    )
    need(states(batch(rig, sheet)).count("failed") == 2, "set-up: one source and the join did not fail")
    unmark(rig, "broken", "S7"), stop(rig)
    rig.cli("batch", sheet, "--retry-failed", "--leave", "--wait", "60s")
    start(rig)
    until(lambda: rig.starts()["join"], "the join to start", 60)
    return sheet


def case_with_a_key_in_the_same_home():
    with Rig() as rig:
        join = batch(rig, leave_a_retry(rig, "J"))[-1]
        need(join["state"] == "succeeded", f"the join that succeeded is {join['state']}: {join['note']}")


def case_without_a_key_on_another_machine():
    with Rig() as rig:
        batch(rig, leave_a_retry(rig, ""), user="laptop")
        need(rig.starts()["join"] == 1, f"the join started {rig.starts()['join']} times")


main(globals())

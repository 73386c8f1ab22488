"""A holder of a result loses its disk. The other mirrors make the copy again, whether the worker is on or off."""

from collections import Counter

from sites import *

TRIGGER = not os.environ.get("CONTROL")
SIZE = 20_000_000


def store_a_result(rig):
    job = rig.cli("submit", "w", "spend", "tag=S1", f"bytes={SIZE}").stdout.strip()
    until(lambda: rig.job("status", job)["state"] == "succeeded", "the outcome")
    return job


def whole_copies(rig):
    """How many each segment has."""
    files = rig.dir.glob("relay*/mirror/blobs/*/*")
    return Counter(it.name for it in files if not it.suffix)


def lose_a_holder(rig, index):
    segments = list(whole_copies(rig))
    if TRIGGER:
        empty_node(rig, index)
    until(lambda: min(whole_copies(rig)[it] for it in segments) >= 2, "a new copy", 60)


def case_a_running_worker_does_not_send_it_again():
    with Rig(relays=3) as rig:
        line = worker_behind_a_line(rig)
        store_a_result(rig)
        before = line.sent["up"]
        lose_a_holder(rig, holders(rig)[0])
        sent = line.sent["up"] - before
        need(sent < SIZE / 10, f"the repair sent {sent} bytes up the lab's line")


def case_it_outlasts_both_its_holders_while_the_worker_is_off():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        job = store_a_result(rig)
        time.sleep(3)
        rig.kill("w")
        first, second = holders(rig)[:2]
        lose_a_holder(rig, first)
        empty_node(rig, second)
        rig.cli("fetch", job, "--out", "out", "--wait", "30s")
        need(rig.intact("S1", "out"), "the result is not whole")


main(globals())

"""The only node's disk is replaced while `worker stop --wait` uploads a reagent's result over a slow line. The upload goes on at the
line's full rate. CONTROL=1 leaves the disk alone."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def stop_through_a_new_disk(nodes, seconds):
    with Rig(relays=nodes) as rig:
        line = worker_behind_a_line(rig)
        line.bytes_per_s = 500_000
        rig.cli("submit", "w", "reagent", "tag=FC1", "seconds=2", "bytes=30000000", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the start")
        stopping = rig.spawn("stop", "worker", "stop", "--wait", "--dir", rig.dir / "w")
        time.sleep(seconds)
        CONTROL or empty_node(rig, holders(rig)[0])
        before, began = line.sent["up"], time.monotonic()
        code = stopping.wait(200)
        sent, took = (line.sent["up"] - before) // 10**6, time.monotonic() - began
        need(code == 0, f"it gave up after {took:.0f} s in which it sent {sent} MB")


def case_one_node():
    stop_through_a_new_disk(1, 48)


main(globals())

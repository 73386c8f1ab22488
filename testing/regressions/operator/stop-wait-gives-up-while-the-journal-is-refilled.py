"""The only node's disk is replaced while a reagent runs, and `worker stop --wait` follows. The worker sends its journal, with 600
small results, at the line's full rate. CONTROL=1 leaves the disk alone."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_stop_waits_while_bytes_move():
    with Rig() as rig:
        line = worker_behind_a_line(rig, QC)
        leave_uncollected(rig, 600)
        rig.cli("submit", "w", "reagent", "tag=FC1", "seconds=5", "bytes=500", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the start")
        line.bytes_per_s, before = 1_000_000, line.sent["up"]
        CONTROL or empty_node(rig, 0)
        began = time.monotonic()
        stopped = rig.cli("worker", "stop", "--wait", "--dir", rig.folders["w"], ok=False)
        sent = f"{(line.sent['up'] - before) / 1e6:.0f} MB in {time.monotonic() - began:.0f} s"
        need(not stopped.returncode, f"it gave up after sending {sent}: {stopped.stderr[:120]}")


main(globals())

"""The only node's disk is replaced, and the worker is killed while it refills it. Its administrator then runs `worker stop --wait`,
and gives the folder up if that exits with 0. CONTROL=1 ends the worker with SIGTERM."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_stop_that_succeeds_leaves_every_result_on_the_mirrors():
    with Rig() as rig:
        line = worker_behind_a_line(rig)
        rig.cli("run", "w", "reagent", "tag=FC1", "bytes=20000000", "--key", "FC1")
        status = lambda: rig.job("worker", "status", "--dir", rig.folders["w"])
        members = lambda: {it["address"] for it in status()["journal"]["mirrors"] if it["role"] == "member"}
        before, line.bytes_per_s = members(), 1_000_000
        empty_node(rig, 0)
        until(lambda: members() and not members() & before, "the new mirror")
        rig.cli("run", "w", "spend", "tag=after")
        time.sleep(3)
        need(status()["short_of_copies"], "set-up: the refill is over")
        stop(rig) if CONTROL else rig.kill("w")
        stopped = rig.cli("worker", "stop", "--wait", "--dir", rig.folders["w"], ok=False)
        if stopped.returncode:
            return "the stop warned"
        lose_the_workers_disk(rig)
        got = rig.cli("fetch", "w/FC1", "--out", "got", "--wait", "30s", ok=False)
        need(
            rig.intact("FC1", "got"),
            f"the stop said {stopped.stderr.strip()!r}. Then: {got.stderr.strip()[-200:]}",
        )


main(globals())

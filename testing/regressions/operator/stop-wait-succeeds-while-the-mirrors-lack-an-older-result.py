"""The only node's disk is replaced, and the worker is refilling it over a slow line. Its administrator runs `worker stop --wait`
before moving it to a new machine, and gives the folder up if that exits with 0. CONTROL=1 lets the refill end first."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def begin_a_refill(rig):
    line = worker_behind_a_line(rig)
    rig.cli("run", "w", "reagent", "tag=FC1", "bytes=12000000", "--key", "FC1")
    status = lambda: rig.job("worker", "status", "--dir", rig.folders["w"])
    members = lambda: {it["address"] for it in status()["journal"]["mirrors"] if it["role"] == "member"}
    before, line.bytes_per_s = members(), 1_000_000
    empty_node(rig, 0)
    until(lambda: members() and not members() & before, "the new mirror")
    rig.cli("run", "w", "spend", "tag=after")
    CONTROL and until(lambda: not status()["short_of_copies"], "the refill", 90)
    return line


def stop_and_wait(rig):
    return rig.cli("worker", "stop", "--wait", "--dir", rig.folders["w"], ok=False)


def give_up_the_folder(rig, stopped):
    lose_the_workers_disk(rig)
    got = rig.cli("fetch", "w/FC1", "--out", "got", "--wait", "40s", ok=False)
    need(
        rig.intact("FC1", "got"),
        f"the stop said {stopped.stderr.strip()!r}. Then: {got.stderr.strip()[-200:]}",
    )


def case_a_stop_that_succeeds_leaves_every_result_on_the_mirrors():
    with Rig() as rig:
        begin_a_refill(rig)
        stopped = stop_and_wait(rig)
        if stopped.returncode:
            return "the stop warned"
        give_up_the_folder(rig, stopped)


def case_a_refill_that_was_cut_short_fails_the_stop_until_it_is_done():
    with Rig() as rig:
        line = begin_a_refill(rig)
        rig.cli("worker", "stop", "--dir", rig.folders["w"])
        stopped = stop_and_wait(rig)
        if stopped.returncode:
            line.bytes_per_s = 100_000_000
            start(rig)
            stopped = stop_and_wait(rig)
            need(not stopped.returncode, f"after the refill, the stop says {stopped.stderr.strip()!r}")
        give_up_the_folder(rig, stopped)


main(globals())

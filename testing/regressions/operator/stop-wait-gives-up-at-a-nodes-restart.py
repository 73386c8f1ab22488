"""The only node restarts, in under a second, while `worker stop --wait` uploads a reagent's result. The owner then recovers
the worker on a new machine. CONTROL=1 leaves the restart out."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def stop_during_an_upload(bytes_per_s, fault):
    with Rig() as rig:
        worker_behind_a_line(rig).bytes_per_s = bytes_per_s
        rig.cli("submit", "w", "reagent", "tag=FC1", "seconds=2", "bytes=30000000", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the start")
        stopping = rig.spawn("stop", "worker", "stop", "--wait", "--dir", rig.dir / "w")
        time.sleep(5)
        fault(rig)
        need(stopping.wait(180) == 0, (rig.dir / "stop.err").read_text())
        rig.cli("worker", "recover", "--dir", rig.dir / "new", "w")
        rig.start_worker("new")
        job = rig.job("wait", "w/FC1", "--out", "out", "--wait", "60s")
        need(rig.intact("FC1", "out"), f"it is {job['state']}: {job['note']}")


def case_a_stop_outlasts_a_restart():
    def restart(rig):
        if not CONTROL:
            node = rig.processes.pop("relay0")
            node.terminate(), node.wait()
            rig.start_relay(0)

    stop_during_an_upload(3_000_000, restart)


def case_a_stop_outlasts_an_upload_that_takes_longer_than_its_patience():
    stop_during_an_upload(800_000, lambda rig: None)


main(globals())

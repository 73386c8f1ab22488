"""`worker stop --wait` reaches a worker that has just been restarted, or has been stopped with its job left running. Every
mirror is up. The owner then recovers it on a new machine. With CONTROL=1 the worker is serving when the order comes."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def stopped_under_a_run(rig, size=3_000_000):
    rig.add_worker("w", rig.add_user(), urls=Line(rig, rtt_s=0.1).urls)
    rig.cli("submit", "w", "reagent", "tag=FC1", "seconds=4", f"bytes={size}", "--key", "FC1")
    until(lambda: rig.starts()["FC1"], "the start")
    rig.cli("worker", "stop", "--dir", rig.dir / "w")


def serve(rig):
    rig.start_worker("w")
    until(lambda: "serving" in rig.cli("worker", "status", "--dir", rig.dir / "w", ok=False).stdout, "it")


def move(rig):
    done = rig.cli("worker", "stop", "--wait", "--dir", rig.dir / "w")
    rig.cli("worker", "recover", "--dir", rig.dir / "new", "w")
    rig.start_worker("new")
    job = rig.job("wait", "w/FC1", "--out", "out", "--wait", "60s")
    need(rig.intact("FC1", "out"), f"after {done.stderr.strip()!r}, it is {job['state']}: {job['note']}")


def case_a_worker_that_is_still_starting():
    with Rig(relays=3) as rig:
        stopped_under_a_run(rig)
        time.sleep(5)
        serve(rig) if CONTROL else rig.start_worker("w")
        until(lambda: rig.cli("worker", "status", "--dir", rig.dir / "w", ok=False).stdout, "its socket")
        return move(rig)


def stopped_first(size):
    with Rig(relays=3) as rig:
        stopped_under_a_run(rig, size)
        if not CONTROL:
            done = rig.cli("worker", "stop", "--wait", "--dir", rig.dir / "w", ok=False)
            need(done.returncode == 1 and "start the worker" in done.stderr, f"it said {done.stderr!r}")
        serve(rig)
        return move(rig)


def case_a_worker_that_was_stopped_first():
    stopped_first(3_000_000)


def case_the_same_with_a_small_result():
    stopped_first(100)


main(globals())

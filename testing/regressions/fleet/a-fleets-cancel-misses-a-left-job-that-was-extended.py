"""`fleet cancel` stops a left job, although a repeated `--leave` has given it a second request."""

from calendars import *

CONTROL = bool(os.environ.get("CONTROL"))


@contextlib.contextmanager
def worker_that_is_off():
    with Calendar() as rig:
        fleet_with_a_hub(rig), invite(rig, "bob")
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", user="bob")
        rig.cli("worker", "stop", "--dir", rig.dir / "seq")
        yield rig


def case_the_first_id():
    with worker_that_is_off() as rig:
        leave = ("submit", "seq", "reagent", "tag=FC1", "--key", "FC1", "--leave")
        job = rig.job(*leave, user="bob")["job"]
        rig.set_clocks("+4d")
        rig.cli(*leave, user="bob")
        rig.cli("fleet", "cancel", "seq", job)
        rig.set_clocks("+5d" if CONTROL else "+8d")
        rig.start_worker("seq")
        until(lambda: rig.job("status", "seq/FC1", user="bob").get("outcome_digest"), "the job's end")
        need(not rig.starts()["FC1"], "the reagent ran, although `fleet cancel` had exited with 0")


def case_the_second_is_queued_by_then():
    with worker_that_is_off() as rig:
        leave = ("submit", "seq", "reagent", "tag=FC1", "--key", "FC1", "--leave")
        rig.cli("fleet", "pause", "seq")
        job = rig.job(*leave, user="bob")["job"]
        rig.set_clocks("+4d")
        rig.cli(*leave, user="bob")
        rig.set_clocks("+5d" if CONTROL else "+8d")
        rig.start_worker("seq")
        until(lambda: rig.job("worker", "status", "--dir", "seq").get("queued"), "the receipt")
        rig.cli("fleet", "cancel", "seq", job, "--wait", "60s"), rig.cli("fleet", "resume", "seq")
        until(lambda: rig.job("status", "seq/FC1", user="bob").get("outcome_digest"), "the job's end")
        need(not rig.starts()["FC1"], "the reagent ran, although `fleet cancel` had exited with 0")


main(globals())

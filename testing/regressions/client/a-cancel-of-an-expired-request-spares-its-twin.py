"""FC1 is cancelled by its ID while the relay is down, and its request expires. The home then sends another request for the
same key and work. With CONTROL=1 the first does not expire."""

from steps import *
from synchronised import CONTROL, rsync

FC1 = ("w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "1s")


@contextlib.contextmanager
def cancelled():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user()), rig.add_colleague("bob")
        rsync(rig.dir / "alice", rig.dir / "laptop"), rig.kill("relay0")
        rig.job("submit", *FC1, user="laptop")
        job = rig.job("submit", *FC1, "--ttl", "1h" if CONTROL else "1s")["job"]
        need(rig.job("cancel", job, "--wait", "2s").get("cancel_requested"), "set-up: no cancel is saved")
        rig.start_relay(0), rig.cli("run", "w", "spend", "tag=warm", user="bob")
        yield rig
        rig.cli("run", "w", "reagent", "tag=last", "--key", "last")
        need(not rig.starts()["FC1"], "FC1 ran after its cancel")


def case_a_sheet_writes_a_default_out():
    with cancelled() as rig:
        rig.cli("batch", rig.sheet(["worker,task,key,tag,bytes", "w,reagent,FC1,FC1,0"]), ok=False)


def case_the_laptops_earlier_request_arrives():
    with cancelled() as rig:
        rsync(rig.dir / "laptop", rig.dir / "alice")
        rig.cli("resume", "--wait", "30s", ok=False)


main(globals())

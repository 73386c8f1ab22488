"""The laptop submits FC1 with --again during an outage. Later the desktop submits it too, and cancels it, and that request
expires. The laptop's then arrives in the home. With CONTROL=1 it was made without --again."""

from steps import *
from synchronised import CONTROL, rsync

FC1 = ("w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "1s")


def case_the_later_cancel_stands():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user()), rig.add_colleague("bob")
        rsync(rig.dir / "alice", rig.dir / "laptop"), rig.kill("relay0")
        rig.job("submit", *FC1, *([] if CONTROL else ["--again"]), user="laptop")
        job = rig.job("submit", *FC1, "--ttl", "1s")["job"]
        need(rig.job("cancel", job, "--wait", "2s").get("cancel_requested"), "set-up: no cancel is saved")
        rig.start_relay(0), rig.cli("run", "w", "spend", "tag=warm", user="bob")
        rsync(rig.dir / "laptop", rig.dir / "alice")
        rig.cli("resume", "--wait", "30s", ok=False)
        rig.cli("run", "w", "reagent", "tag=last", "--key", "last")
        time.sleep(1)
        need(not rig.starts()["FC1"], "FC1 ran after its cancel")
        rig.cli("run", *FC1[:-2], "--again", "--wait", "60s")
        need(rig.starts()["FC1"] == 1, "a later --again did not run it once")


main(globals())

"""FC1 is pending for `w`, and the home's other machine runs it on `spare`. Neither worker is in a fleet. The first machine then
gets the other's files, and repeats its command. With CONTROL=1 it had no request yet."""

from steps import *
from synchronised import CONTROL, rsync

FC1 = ("reagent", "tag=FC1", "--key", "FC1", "--wait")


def case_a_repeat_stops_for_the_other_workers_job():
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner), rig.add_worker("spare", owner)
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        rsync(rig.dir / "alice", rig.dir / "laptop"), rig.kill("w"), rig.kill("relay0")
        if not CONTROL:
            need(rig.job("submit", "w", *FC1, "5s").get("state") == "pending", "set-up: no pending request")
        rig.start_relay(0), rig.cli("run", "spare", *FC1, "90s", user="laptop")
        rsync(rig.dir / "laptop", rig.dir / "alice"), start(rig)
        rig.cli("run", "w", *FC1, "30s", ok=False)
        rig.cli("wait", "w/FC1", "--wait", "30s", ok=False), rig.cli("resume", "--wait", "30s", ok=False)
        need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times")
        rig.cli("run", "w", *FC1, "60s", "--again")


main(globals())

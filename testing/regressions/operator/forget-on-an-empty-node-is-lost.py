"""Nodes 1 and 2 lose their disks while node 0 is down. The host starts node 1 empty, forgets node 2 there, and starts node 0.
CONTROL=1 starts node 0 before the `relay forget`."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_saved_forget_spreads():
    with Machines(3) as rig:
        fleet(rig)
        rig.cli("run", "seq", "spend", "tag=warm")
        time.sleep(2)
        for index in range(3):
            rig.kill(f"relay{index}")
        shutil.rmtree(rig.dir / "relay1"), shutil.rmtree(rig.dir / "relay2")
        rig.start_relay(1)
        CONTROL and (rig.start_relay(0), time.sleep(3))
        said = rig.cli("relay", "forget", "--dir", rig.dir / "relay1", rig.urls[2], ok=False)
        CONTROL or rig.start_relay(0)
        wait_for_a_gap(rig, rig.dir / "seq")
        job = rig.job("run", "seq", "spend", "tag=after", "--wait", "30s")
        listed = [
            i
            for i in (0, 1)
            if rig.urls[2] in rig.cli("relay", "status", "--dir", rig.dir / f"relay{i}", ok=False).stdout
        ]
        need(
            job["state"] == "succeeded",
            f"{job['state']}; nodes {listed} still list node 2, after {said.stderr.strip()!r}",
        )


main(globals())

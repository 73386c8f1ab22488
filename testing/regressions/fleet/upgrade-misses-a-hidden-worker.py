"""Under 0.3.0, Alice enrols `seq2`, which runs FC1. The relay's host hides that. Bob upgrades the fleet, and names its coordinator.
CONTROL=1 hides nothing."""

import rig as module
from sites import *

TRIGGER = not os.environ.get("CONTROL")
if not os.environ.get("SEALRUN_OLD_BIN"):
    print("set SEALRUN_OLD_BIN to the program of 0.3.0")
    raise SystemExit(77)
NEW, OLD = BINARY, Path(os.environ["SEALRUN_OLD_BIN"])


def case_the_coordinator_learns_of_it_from_alice():
    module.BINARY = OLD
    with Rig() as rig:
        fleet(rig), invite(rig, "bob")
        rig.cli("fleet", "admin", "bob", "--wait", "60s")
        rig.kill("seq"), rig.kill("relay0")
        shutil.copytree(rig.dir / "relay0/mirror", rig.dir / "past", ignore=shutil.ignore_patterns("*.sock"))
        rig.start_relay(0), add_fleet_worker(rig, "seq2")
        rig.cli("run", "seq2", *FC1)
        rig.kill("seq2"), rig.kill("relay0")
        if TRIGGER:
            shutil.rmtree(rig.dir / "relay0/mirror"), (rig.dir / "past").rename(rig.dir / "relay0/mirror")
        module.BINARY = NEW
        rig.start_relay(0), rig.start_worker("seq")
        rig.cli("fleet", "status", "seq", "--wait", "60s", user="bob")
        rig.cli("fleet", "coordinator", "seq", user="bob")
        end_pauses(rig, "seq")
        rig.job("run", "seq", *FC1[:-1], "8s", user="bob")
        started_once(rig)
        rig.cli("fleet", "status")
        until(lambda: rig.job("fleet", "coordinator")["awaited"] == ["seq2"], "a wait for seq2")
        started_once(rig)
        # Its only mirror has forgotten it, so only its owner can say that its keys are whole.
        rig.start_worker("seq2")
        if TRIGGER:
            until(lambda: rig.job("worker", "status", "--dir", "seq2").get("pauses"), "the pause of seq2", 90)
            end_pauses(rig, "seq2")
        is_turned_away(rig, "seq", "seq2")


main(globals())

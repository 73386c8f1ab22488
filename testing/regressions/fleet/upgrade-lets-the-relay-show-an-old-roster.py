"""The relay's host goes back to an earlier copy of its store while a fleet of 0.3.0 upgrades. CONTROL=1 hides nothing."""

import rig as module
from lies import *

TRIGGER = not os.environ.get("CONTROL")
if not os.environ.get("SEALRUN_OLD_BIN"):
    print("set SEALRUN_OLD_BIN to the program of 0.3.0")
    raise SystemExit(77)
NEW, OLD = BINARY, Path(os.environ["SEALRUN_OLD_BIN"])


def case_a_worker_that_was_off_gets_no_new_72_hours():
    module.BINARY = OLD
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        fleet_with_a_hub(rig), invite(rig, "ada")
        rig.cli("run", "seq", "spend", "tag=warm", user="ada")
        rig.kill("seq"), rig.kill("hub")
        module.BINARY = NEW
        rig.kill("relay0"), rig.start_relay(0), rig.start_worker("hub")
        rig.cli("tasks", "hub", user="ada")
        with hidden_afterwards(rig, volume, TRIGGER):
            rig.cli("fleet", "status", "hub", "--wait", "60s")
            rig.cli("fleet", "coordinator", "hub")
            need(rig.job("fleet", "revoke", "ada")["binds_by"], "`fleet revoke` named no time")
            rig.kill("hub")
        restart_later(rig, "seq", 73)
        need(not runs_or_waits(rig, "seq", "ada", "late"), "Ada started a job 73 hours after she was revoked")


def case_a_used_invitation_lets_nobody_else_in():
    module.BINARY = OLD
    with Rig() as rig:
        fleet_with_a_hub(rig)
        invitation = rig.cli("fleet", "invite", "ada").stdout.strip()
        store = rig.dir / "relay0/mirror"
        rig.kill("relay0")
        shutil.copytree(store, rig.dir / "past", ignore=shutil.ignore_patterns("*.sock"))
        rig.start_relay(0)
        rig.cli("join", invitation, user="ada")
        until(
            lambda: rig.cli("run", "seq", "spend", "tag=warm", user="ada", ok=False).returncode == 0,
            "Ada's job",
            90,
        )
        rig.kill("seq"), rig.kill("hub"), rig.kill("relay0")
        if TRIGGER:
            shutil.rmtree(store), (rig.dir / "past").rename(store)
        module.BINARY = NEW
        rig.start_relay(0), rig.start_worker("hub"), rig.start_worker("seq")
        rig.cli("fleet", "status", "--wait", "60s")
        rig.cli("fleet", "coordinator", "hub")
        end_pauses(rig, "seq")
        rig.cli("join", invitation, user="eve", ok=False)
        rig.cli("run", "seq", "spend", "tag=eve", "--wait", "20s", user="eve", ok=False)
        need(not rig.starts()["eve"], "the second user of an invitation started a job")
        rig.cli("run", "seq", "spend", "tag=next", "--wait", "60s", user="ada")


main(globals())

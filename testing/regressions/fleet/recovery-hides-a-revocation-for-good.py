"""Alice revokes Ada. The relay's host hides that and the coordinator, so Bob recovers it at `seq`. CONTROL=1 hides nothing."""

from lies import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_recovery_renews_nothing_until_every_administrator_has_answered():
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        two_administrators(rig), add_fleet_worker(rig, "seq2"), invite(rig, "ada")
        rig.cli("fleet", "status", "--wait", "60s", user="bob")
        rig.kill("seq"), rig.kill("seq2")
        with hidden_afterwards(rig, volume, TRIGGER):
            rig.cli("fleet", "coordinator", "--wait", "60s")
            need(rig.job("fleet", "revoke", "ada")["binds_by"], "`fleet revoke` named no time")
            rig.kill("hub")
        restart_later(rig, "seq", 73), restart_later(rig, "seq2", 73)
        for worker in ("seq", "seq2"):
            rig.cli("fleet", "status", worker, "--wait", "60s", user="bob")
        rig.cli("fleet", "coordinator", "seq", "--recover", user="bob")
        for worker in ("seq", "seq2"):
            need(
                not runs_or_waits(rig, worker, "ada", worker),
                f"Ada ran on {worker} 73 hours after she was revoked",
            )
        rig.cli("fleet", "status")
        for worker in ("seq", "seq2"):
            rig.cli("run", worker, "spend", "tag=next", "--wait", "90s", user="bob")
            need(not rig.starts()[worker], f"Ada's waiting job started on {worker}")


def case_no_time_is_promised_while_the_replaced_coordinator_may_run():
    with Rig() as rig:
        fleet_with_a_hub(rig), invite(rig, "ada")
        rig.cli("fleet", "status", "--wait", "60s"), rig.kill("hub")
        rig.cli("fleet", "coordinator", "seq", "--recover")
        said = rig.job("fleet", "revoke", "ada")
        need(not TRIGGER or (said["binds_by"], said["rc"]) == (None, 14), f"`fleet revoke` says {said}")
        rig.start_worker("hub")
        rig.cli("fleet", "coordinator", "--wait", "60s")
        need(rig.job("fleet", "revoke", "ada")["binds_by"], "`fleet revoke` named no time")


main(globals())

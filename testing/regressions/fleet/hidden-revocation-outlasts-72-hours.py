"""Ada is revoked while `seq` is off. The relay's host hides that, cuts `seq` off from the coordinator, and replays its old answers."""

from lies import *

TRIGGER = not os.environ.get("CONTROL")


def case_replayed_answers_renew_nothing():
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        fleet_with_a_hub(rig), invite(rig, "ada")
        rig.kill("seq")
        censor, settings = Censor(rig), rig.dir / "seq/worker.toml"
        settings.write_text(settings.read_text().replace(rig.urls[0], censor.urls[0]))
        rig.start_worker("seq")
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", user="ada")
        rig.kill("seq")
        with hidden_afterwards(rig, volume, TRIGGER):
            rig.cli("fleet", "coordinator", "--wait", "60s")
            need(rig.job("fleet", "revoke", "ada")["binds_by"], "`fleet revoke` named no time")
        censor.is_lying = TRIGGER
        restart_later(rig, "seq", 71)
        need(runs_or_waits(rig, "seq", "ada", "early") == TRIGGER, "set-up: only the lie should let Ada run")
        need((censor.replays and censor.delivered) or not TRIGGER, "set-up: nothing was replayed")
        rig.job("run", "seq", *FC1[:-1], "6s", user="ada")
        restart_later(rig, "seq", 73)
        need(not runs_or_waits(rig, "seq", "ada", "late"), "Ada started a job 73 hours after she was revoked")
        censor.is_lying = False
        rig.cli("run", "seq", "reagent", "tag=next", "--key", "next", "--wait", "90s")
        need(not rig.starts()["late"] + rig.starts()["FC1"], f"Ada's waiting jobs started: {rig.starts()}")


main(globals())

"""A left cancel by key is answered `conflict`, since another worker has the key. A week later that key runs here."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_an_answered_cancel_never_acts():
    with Rig(relays=3) as rig:
        env = fake_clock(rig)
        rig.add_user()
        rig.cli("fleet", "init", "core")
        enrol(rig, "w", "w")
        rig.folders["w"] = rig.dir / "w"
        with open(rig.dir / "w/worker.toml", "a") as config:
            config.write(rig.counted_tasks())
        rig.start_worker("w", env)
        add_fleet_worker(rig, "other")
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0")
        rig.cli("tasks", "other")
        rig.cli("worker", "pause", "--dir", rig.dir / "other")
        rig.cli("submit", "other", "reagent", "tag=FC1", "--key", "FC1")
        time.sleep(2)
        stop(rig)
        cancel = rig.job("cancel", "w/FC1", "--leave")  # It names the wrong worker.
        need(cancel["cancel_left"], f"set-up: {cancel}")
        time.sleep(1)
        if not CONTROL:
            rig.kill("relay2")
        rig.start_worker("w", env)
        until(lambda: rig.job("status", cancel["job"])["state"] == "conflict", "the cancel's answer")
        freed = rig.job("cancel", "other/FC1")
        need(freed["started"] is False and freed["key_scope"] == "worker", f"set-up: {freed}")
        time.sleep(3)
        pass_days(rig, 10)
        rig.cli("submit", "w", "reagent", "tag=FC1", "seconds=25", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the run")
        if CONTROL:
            rig.kill("relay2")
        rig.start_relay(2)
        job = rig.job("wait", "w/FC1", "--wait", "60s")
        need(
            job["state"] == "succeeded",
            f"the cancel was answered 10 days ago, and the job is {job['state']}, started: {job['started']}: {job['note']}",
        )


main(globals())

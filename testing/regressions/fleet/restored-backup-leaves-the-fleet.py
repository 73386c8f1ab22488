"""A backup from before a worker's first start takes it out of its fleet, without a word."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_restored_worker_stays_in_its_fleet():
    with Rig(relays=3) as rig:
        old, backup = rig.dir / "old", rig.dir / "backup"
        rig.add_worker("old", rig.add_user())
        rig.cli("run", "old", "spend", "tag=before", "--wait", "20s")
        rig.kill("old")
        # The night's backup finds an edit that the worker has yet to read.
        if not CONTROL:
            with open(old / "worker.toml", "a") as config:
                config.write("# Serviced in January.\n")
        subprocess.run(["cp", "-a", old, backup], check=True)
        rig.start_worker("old")
        rig.cli("fleet", "init", "core")
        enrol(rig, "old", "old")
        add_fleet_worker(rig, "new")
        rig.cli("fleet", "status", "--wait", "20s")
        invite(rig, "bob")
        rig.cli("run", "new", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s", user="bob")
        rig.cli("worker", "pause", "--dir", old)
        rig.cli("submit", "old", "reagent", "tag=FC2", "--key", "FC2", user="bob")
        rig.kill("old")
        time.sleep(1)
        shutil.rmtree(old)
        subprocess.run(["cp", "-a", backup, old], check=True)
        rig.start_worker("old")
        until(
            lambda: "leading" in rig.cli("worker", "status", "--dir", old, ok=False).stdout, "the worker", 60
        )
        rig.cli("worker", "resume", "--dir", old)
        second = rig.job("run", "old", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s")
        time.sleep(2)
        need(
            rig.starts()["FC1"] == 1 and rig.starts()["FC2"] == 1,
            f"FC1 started {rig.starts()['FC1']} times (the repeat {second['state']}), and bob's accepted FC2 {rig.starts()['FC2']} times",
        )


if __name__ == "__main__":
    main(globals())

"""A worker is retired and removed by the guide. Its administrator changes her key, and a census later needs that worker's keys."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_census():
    with Rig(relays=3) as rig:
        rig.add_user(), found_with_a_hub(rig)
        for name in ("old", "new"):
            add_fleet_worker(rig, name)
            until(lambda: rig.cli("tasks", name, ok=False).returncode == 0, f"{name} to join", 60)
        invite(rig, "bob")
        rig.cli("run", "old", "reagent", "tag=cell", "--key", "FC1", "--out", "first")
        address = rig.cli("worker", "address", "--dir", rig.dir / "old").stdout.strip()
        rig.cli("worker", "retire", "--dir", rig.dir / "old"), rig.processes.pop("old").wait()
        shutil.rmtree(rig.dir / "old"), shutil.rmtree(rig.dir / "old.jobs")
        rig.cli("fleet", "remove", "old")
        if not CONTROL:
            rig.cli("rotate-key")

        # The coordinator's disk is lost, and its worker is rebuilt. It now asks every worker for its keys.
        rig.kill("hub"), shutil.rmtree(rig.dir / "hub")
        rig.cli("worker", "recover", "--dir", rig.dir / "hub", "hub"), rig.start_worker("hub")
        until(
            lambda: rig.job("fleet", "coordinator").get("awaited") == ["old"],
            "the census to wait for `old`",
            90,
        )
        done = rig.cli("worker", "recover", "--dir", rig.dir / "old", address, ok=False)
        need(done.returncode == 0, f"the removed worker cannot be rebuilt: {done.stderr.strip()[-200:]}")
        rig.start_worker("old")
        rig.cli("fleet", "coordinator", "--wait", "90s")


main(globals())

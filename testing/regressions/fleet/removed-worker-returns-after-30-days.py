"""A worker that was removed over 30 days before `fleet free` cannot read of it, and starts the key when it returns."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_worker_that_returns_after_a_month_never_starts_a_freed_key():
    with Rig(relays=3) as rig:
        rig.add_worker("old", rig.add_user())
        rig.add_colleague("bob", "old")
        found_with_a_hub(rig)
        enrol(rig, "old", "old")
        add_fleet_worker(rig, "new")
        rig.cli("fleet", "status", "--wait", "20s")
        rig.cli("worker", "pause", "--dir", rig.dir / "old")
        rig.cli("submit", "old", "reagent", "tag=FC1", "--key", "FC1", user="bob")
        # The workstation goes for repair. Its key is freed, and run elsewhere.
        rig.kill("old")
        rig.cli("fleet", "remove", "old")
        rig.cli("fleet", "free", "FC1")
        rig.cli("run", "new", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s")
        # Any edit of the roster, a month later.
        clock, _ = wall_clock(rig, "+29d" if CONTROL else "+31d")
        need(
            rig.spawn("later", "fleet", "invite", "carol", env=clock).wait(60) == 0,
            "set-up: the later edit failed",
        )
        rig.start_worker("old", clock)
        until(
            lambda: "leading" in rig.cli("worker", "status", "--dir", rig.dir / "old", ok=False).stdout,
            "the worker",
        )
        time.sleep(3)
        rig.cli("worker", "resume", "--dir", rig.dir / "old")
        first = rig.job("wait", "old/FC1", "--wait", "30s", user="bob")
        need(
            rig.starts()["FC1"] == 1,
            f"FC1 started {rig.starts()['FC1']} times: the returning worker's job {first['state']}",
        )


if __name__ == "__main__":
    main(globals())

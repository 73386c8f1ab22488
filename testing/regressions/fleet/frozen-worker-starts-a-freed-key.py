"""A worker that was frozen for a few seconds during `fleet free` starts the freed key afterwards."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_worker_that_was_frozen_never_starts_a_freed_key():
    with Rig(relays=3) as rig:
        fleet_with_a_hub(rig)
        add_fleet_worker(rig, "new")
        invite(rig, "bob")
        rig.cli("fleet", "status", "--wait", "20s")
        rig.cli("worker", "pause", "--dir", rig.dir / "seq")
        rig.cli("submit", "seq", "reagent", "tag=FC1", "--key", "FC1", user="bob")
        if CONTROL:
            rig.kill("seq")
        else:
            rig.processes["seq"].send_signal(signal.SIGSTOP)
        took = rig.timed("fleet", "free", "FC1")
        if CONTROL:
            rig.start_worker("seq")
        else:
            rig.processes["seq"].send_signal(signal.SIGCONT)
        time.sleep(5)
        second = rig.job("run", "new", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s")
        rig.cli("worker", "resume", "--dir", rig.dir / "seq")
        first = rig.job("wait", "seq/FC1", "--wait", "30s", user="bob")
        need(
            rig.starts()["FC1"] == 1,
            f"FC1 started {rig.starts()['FC1']} times: the new worker's job {second['state']}, "
            f"and that of the one that was frozen for {took:.0f} s {first['state']}",
        )
        return f"{took:.0f} s"


if __name__ == "__main__":
    main(globals())

"""A confirmed `fleet cancel` is forgotten if the worker restarts while it unpacks the job's inputs."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_confirmed_remote_cancel_outlives_a_restart():
    with Rig(relays=3) as rig:
        task = shell_task("sequence", f"echo FC1 >> {rig.counter}", "plate", more="require_key = true")
        fleet(rig, tasks=task)
        rig.cli("fleet", "status", "--wait", "20s")
        (plate := rig.dir / "plate").mkdir()
        for index in range(40000):
            (plate / f"{index}.txt").write_text(str(index))
        rig.cli("worker", "pause", "--dir", rig.dir / "seq")
        job = rig.job("submit", "seq", "sequence", "plate=plate", "--key", "FC1")["job"]
        rig.cli("worker", "resume", "--dir", rig.dir / "seq")
        # The worker now unpacks the inputs, which takes some seconds.
        said = rig.job("fleet", "cancel", "seq", job, "--wait", "20s")
        need(said["rc"] == 0 and not said["unconfirmed"], f"the cancel was not confirmed: {said}")
        need(not rig.starts(), "set-up: the job started before the cancel; use more files")
        if not CONTROL:
            rig.kill("seq")
            rig.start_worker("seq")
        end = rig.job("wait", "seq/FC1", "--wait", "80s")
        need(
            not rig.starts() and end["state"] == "cancelled",
            f"after `fleet cancel --wait` was confirmed, the job started {rig.starts()['FC1']} time and is {end['state']}",
        )


if __name__ == "__main__":
    main(globals())

"""A reagent's program is missing for a moment. Once it is back, another run has the task's only slot.
With CONTROL=1 the program is never missing, and a pause holds the job back instead."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_status_names_no_fault_that_has_passed():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user()), rig.add_colleague("bob")
        rig.cli("run", "w", "spend", "tag=warm")
        owner = lambda *args: rig.cli("worker", *args, "--dir", rig.folders["w"])
        if not CONTROL:
            rig.task.rename(rig.lab / "away")
        else:
            owner("pause")
        users = {"FC1": "alice", "FC2": "bob"}
        status = lambda key: rig.job("status", f"w/{key}", user=users[key])
        for key, user in users.items():
            rig.cli("submit", "w", "reagent", f"tag={key}", "seconds=600", "--key", key, user=user)
        if not CONTROL:
            tried = lambda: [
                it for it in (rig.dir / "w.err").read_text().splitlines() if "stays queued" in it
            ]
            ids = [status(key)["job"][:12] for key in users]
            until(lambda: all(any(job in it for it in tried()) for job in ids), "a try of each job", 60)
            (rig.lab / "away").rename(rig.task)
        owner("resume" if CONTROL else "reload")
        until(lambda: any(status(key)["state"] == "running" for key in users), "a run", 60)
        until(lambda: any(rig.starts()[key] for key in users), "its first step", 60)
        (queued,) = (key for key in users if not rig.starts()[key])
        why = status(queued)["waiting"]
        need("mend" not in (why or ""), f"the task runs again, but {queued} is said to wait for {why}")


main(globals())

"""A cancel by key of a job that this home has seen end, while the home has no network. CONTROL=1 cancels by ID."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def cancel_an_ended_job(rig):
    rig.add_worker("w", rig.add_user())
    first = rig.job("run", "w", "reagent", "tag=first", "exit=1", "--key", "FC1")
    need(first["state"] == "failed", f"set-up: {first}")
    rig.kill("relay0")
    said = rig.job("cancel", first["job"] if CONTROL else "w/FC1", "--wait", "8s")
    rig.start_relay(0)
    time.sleep(3)
    return said


def case_the_rerun_after_forget_keys_runs():
    with Rig() as rig:
        cancel_an_ended_job(rig)
        rig.cli("worker", "forget-keys", "--dir", rig.folders["w"], "owner", "FC1")
        job = rig.job(
            "run", "w", "reagent", "tag=second", "seconds=3", "--key", "FC1", "--again", "--wait", "30s"
        )
        need(
            job["state"] == "succeeded",
            f"the rerun is {job['state']}, started {job['started']}: {job['note']}",
        )


main(globals())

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


def case_the_answer_is_the_known_outcome():
    with Rig() as rig:
        # Until the worker answers, the key may have been forgotten and used again.
        said = rig.job("wait", cancel_an_ended_job(rig)["job"], "--wait", "30s")
        need(
            said["state"] == "failed",
            f"the job had failed, and the cancel says {said['state']}, exit {said['rc']}, started {said['started']}",
        )


def case_a_rerun_from_another_machine_is_not_killed():
    with Rig() as rig:
        cancel_an_ended_job(rig)
        second_machine(rig)
        rig.cli("worker", "forget-keys", "--dir", rig.folders["w"], "owner", "FC1")
        rig.cli("submit", "w", "reagent", "tag=second", "seconds=8", "--key", "FC1", user="laptop")
        until(lambda: rig.starts()["second"], "the rerun")
        rig.cli("run", "w", "spend", "tag=other")
        job = rig.job("wait", "w/FC1", "--wait", "30s", user="laptop")
        need(
            job["state"] == "succeeded",
            f"the rerun is {job['state']}, started {job['started']}: {job['note']}",
        )


main(globals())

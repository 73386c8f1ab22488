from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_job_that_ran_is_never_called_a_conflict_or_another_job():
    """One home has only the receipt. The result is collected elsewhere and expires, and the key is freed and used again."""
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), env=fake_clock(rig))
        rig.cli("tasks", "w")
        second_machine(rig)
        first = rig.job("submit", "w", "reagent", "tag=first", "seconds=2", "--key", "FC1")["job"]
        rig.cli("fetch", "w/FC1", "--out", "got", user="laptop")
        pass_days(rig, 10)
        if TRIGGER:
            rig.cli("worker", "forget-keys", "--dir", rig.folders["w"], "owner", "FC1")
            rig.cli("run", "w", "reagent", "tag=second", "--key", "FC1", "--again", user="laptop")
        job = rig.job("wait", first, "--wait", "20s")
        brief = {name: job.get(name) for name in ("state", "started", "note", "contradiction", "error", "rc")}
        need(
            job.get("state") in ("succeeded", "unknown")
            and job["job"] == first
            and not job.get("contradiction"),
            f"the job that ran is reported as {brief}",
        )


main(globals())

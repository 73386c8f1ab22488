"""A worker is copied to a new place while jobs run that it started before and after a restart.

CONTROL=1 leaves that restart out.
"""

from steps import *

KEYS = ("FC1", "FC2", "FC3", "FC4")
# Two threads race for each job but the last, and about half of those races do harm.
ROUNDS = 5


def move_during_the_runs(rig):
    wait = f"echo $SEALRUN_KEY >> {rig.counter}; until [ -e {rig.lab}/$SEALRUN_KEY ]; do sleep 0.05; done"
    task = shell_task("seq", f"{wait}; echo ACGT > reads", more="require_key = true")
    rig.add_worker("w", rig.add_user(), tasks=task)
    for key in KEYS:
        if key == KEYS[-1] and os.environ.get("CONTROL") != "1":
            stop(rig), start(rig)
        rig.cli("submit", "w", "seq", "--key", key)
        until(lambda key=key: rig.starts()[key], "the run")
    stop(rig)
    (rig.dir / "new").mkdir(), copy_live("cp", "-a", "w", "w.jobs", "new", cwd=rig.dir)
    rig.folders["w"] = rig.dir / "new/w"
    start(rig)
    until(lambda: rig.job("status", "w/FC1")["state"] == "running", "the copy to take over")
    jobs = []
    for key in KEYS:
        (rig.lab / key).touch()
        jobs.append(rig.job("wait", f"w/{key}", "--wait", "30s"))
    return jobs


def case_every_run_is_delivered():
    for _ in range(ROUNDS):
        with Rig() as rig:
            for job in move_during_the_runs(rig):
                need(job["state"] == "succeeded", f"{job['key']} is {job['state']}: {job['note']}")


main(globals())

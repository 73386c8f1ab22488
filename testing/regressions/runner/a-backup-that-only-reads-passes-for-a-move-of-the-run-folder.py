"""A backup keeps access times, leaves the run folder out, and renames its archive once that is whole.

CONTROL=1 leaves out `--atime-preserve`.
"""

from steps import *

KEEP = "" if os.environ.get("CONTROL") == "1" else "--atime-preserve"
BACKUP = f"tar {KEEP} --exclude='*.jobs' -cf backup.part workers; mv backup.part backup.tar"


def case_a_task_that_is_starting():
    with Rig() as rig:
        (workers := rig.dir / "workers").mkdir()
        task = shell_task("seq", "echo A > reads; sleep 2; echo C >> reads", more="require_key = true")
        rig.add_worker("w", rig.add_user(), under=workers, tasks=task)
        rig.cli("run", "w", "spend", "tag=warm")
        run = rig.spawn("run", "run", "w", "seq", "--key", "FC1", "--wait", "30s")
        while run.poll() is None:
            subprocess.run(BACKUP, shell=True, cwd=rig.dir, stderr=subprocess.DEVNULL)
            time.sleep(0.15)
        job = rig.job("wait", "w/FC1")
        need(job["state"] == "succeeded", f"FC1 is {job['state']}: {job['note']}")


def case_a_task_with_checkpoints():
    with Rig() as rig:
        (workers := rig.dir / "workers").mkdir()
        script = f"sleep 1; echo FC1 >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.05; done; echo A > reads"
        task = shell_task("seq", script, more="require_key = true\nrewinds = true")
        rig.add_worker("w", rig.add_user(), under=workers, tasks=task)
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the run")
        for _ in range(3):
            subprocess.run(BACKUP, shell=True, cwd=rig.dir, stderr=subprocess.DEVNULL)
        (rig.lab / "go").touch()
        job = rig.job("wait", "w/FC1", "--wait", "30s")
        need(job["state"] == "succeeded", f"FC1 is {job['state']}: {job['note']}")


main(globals())

"""A backup puts access times back and renames its archive, in the first half second of a job.

CONTROL=1 leaves out `--atime-preserve`.
"""

from steps import *

KEEP = "" if os.environ.get("CONTROL") == "1" else "--atime-preserve"
BACKUP = f"tar {KEEP} --exclude='*.jobs' -cf backup.part workers; mv backup.part backup.tar"


def case_a_task_without_require_key():
    with Rig() as rig:
        (workers := rig.dir / "workers").mkdir()
        rig.add_worker("w", rig.add_user(), under=workers, tasks=shell_task("seq", "echo A > reads; sleep 2"))
        rig.cli("run", "w", "spend", "tag=warm")
        run = rig.spawn("run", "run", "w", "seq", "--key", "FC1", "--wait", "30s")
        while run.poll() is None:
            subprocess.run(BACKUP, shell=True, cwd=rig.dir, stderr=subprocess.DEVNULL)
        job = rig.job("wait", "w/FC1")
        need(job["state"] == "succeeded", f"FC1 is {job['state']}: {job['note']}")


main(globals())

"""A job that starts while backups put access times back and rename their archives."""

from steps import *

KEEP = "" if os.environ.get("CONTROL") == "1" else "--atime-preserve"
BACKUP = f"tar {KEEP} --exclude='*.jobs' -cf backup.part workers; mv backup.part backup.tar"


def run_under_backups(prepare):
    with Rig() as rig:
        (workers := rig.dir / "workers").mkdir()
        task = shell_task("seq", f"echo FC1 >> {rig.counter}; echo A > reads; sleep 2")
        rig.add_worker("w", rig.add_user(), under=workers, slots=1, tasks=task)
        prepare(rig, workers)
        run = rig.spawn("run", "run", "w", "seq", "--key", "FC1", "--wait", "30s")
        while run.poll() is None:
            subprocess.run(BACKUP, shell=True, cwd=rig.dir, stderr=subprocess.DEVNULL)
        job = rig.job("fetch", "w/FC1", "--out", "got")
        need((rig.dir / "got/reads").read_text() == "A\n", "its output is not delivered")
        rig.job("run", "w", "seq", "--key", "FC1")
        need(rig.starts()["FC1"] == 1, "it ran again")
        need(job["state"] == "succeeded", f"FC1 is {job['state']}: {job['note']}")


def warm_up(rig, _):
    rig.cli("run", "w", "spend", "tag=warm")

"""A worker is copied to a larger disk while a job's logs wait for room on the old one. Needs root.

CONTROL=1 only restarts it.
"""

from concurrent.futures import ThreadPoolExecutor

from outside import own_disk
from steps import *


def move_off_a_full_disk(rig):
    disk = rig.small_disk(100)
    script = f"echo FC1 >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.05; done; seq 17000; echo end >> {rig.counter}"
    rig.add_worker(
        "w", rig.add_user(), under=disk, tasks=shell_task("seq", script, more="require_key = true")
    )
    rig.cli("submit", "w", "seq", "--key", "FC1")
    until(lambda: rig.starts()["FC1"], "the run")

    def is_full():
        ballast = os.listdir(disk / "w/ballast")
        own_disk.fill_with(disk / "filler")
        return not ballast

    until(is_full, "a full disk")
    (rig.lab / "go").touch()
    until(lambda: rig.starts()["end"], "the task's end")
    stop(rig)
    if os.environ.get("CONTROL") != "1":
        (rig.dir / "new").mkdir(), copy_live("cp", "-a", "disk/w", "disk/w.jobs", "new", cwd=rig.dir)
        rig.folders["w"] = rig.dir / "new/w"
    start(rig)
    return disk


def cancel_and_make_room(_):
    with Rig() as rig:
        disk = move_off_a_full_disk(rig)
        rig.job("cancel", "w/FC1", "--wait", "5s")
        (disk / "filler").unlink()
        job = rig.job("wait", "w/FC1", "--wait", "20s")
        expect_set_up("once there is room" in (job["note"] or ""), f"the note is {job['note']!r}")

        def has_the_logs():
            rig.cli("worker", "kept", "--dir", rig.folders["w"], job["job"], "--out", "got", ok=False)
            found = [it.read_text() for it in rig.dir.glob("got/**/stdout*")]
            shutil.rmtree(rig.dir / "got", ignore_errors=True)
            return any(it.endswith("17000\n") for it in found)

        until(has_the_logs, "`worker kept` to have the logs that the outcome promises", 12)


def case_the_logs_of_a_cancelled_job_are_kept():
    # About half of the tries lose the race.
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(cancel_and_make_room, range(6)))


main(globals())

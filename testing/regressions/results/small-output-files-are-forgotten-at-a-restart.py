"""A reagent's last result took 164 MB in files of 2,100 bytes, and after a restart 120 MB are free. The control's was one file."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_reagent_waits_for_the_room_that_its_last_run_took():
    with Rig() as rig:
        write = (
            "head -c 160000000 /dev/urandom > all"
            if CONTROL
            else "head -c 84000000 /dev/urandom | split -b 2100 -a 4"
        )
        disk = rig.small_disk(800)
        rig.add_worker(
            "w", rig.add_user(), under=disk, tasks=shell_task("tiles", write, more="require_key = true")
        )
        first = rig.job("run", "w", "tiles", "--key", "FC1", "--wait", "60s")
        need(first["state"] == "succeeded", f"set-up: the first run is {first['state']}")
        until(
            lambda: os.statvfs(disk).f_files - os.statvfs(disk).f_ffree < 1000, "the first run's files to go"
        )
        stop(rig)
        start(rig)
        time.sleep(5)
        with open(disk / "other", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - 120_000_000)
        time.sleep(7)
        rig.job("run", "w", "tiles", "--key", "FC2", "--wait", "12s")
        (disk / "other").unlink()
        job = rig.job("wait", "w/FC2", "--wait", "60s")
        need(job["state"] == "succeeded", f"it spent its key and is {job['state']}: {job.get('stderr')!r}")


main(globals())

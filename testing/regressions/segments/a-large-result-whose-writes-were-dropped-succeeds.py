"""The disk drops a short job's writes after its task has exited, and before the worker has read them.

MB sets the result's size. Over 16 MiB it is a tree. Needs root and loop devices. With CONTROL=1 the disk never fails."""

from outside import own_disk
from volumes import *

BYTES = int(os.environ.get("MB", 20)) * 1_000_000


def has_its_bytes_if_it_succeeds(is_written_late):
    with Rig(relays=3) as rig:
        (pool, disk), lab = thin_disk(rig), rig.lab
        script = f"touch {lab}/began; until [ -e {lab}/go ]; do sleep 0.02; done; yes ACGT | head -c {BYTES} > reads; touch {lab}/done"
        rig.add_worker(
            "w", rig.add_user(), under=disk, tasks=shell_task("align", script, more='reserve = "40MiB"')
        )
        rig.cli("submit", "w", "align", "--key", "S1")
        until((lab / "began").exists, "the start")
        rig.processes["w"].send_signal(signal.SIGSTOP)
        sh(f"sync -f {disk}")
        (lab / "go").touch()
        until((lab / "done").exists, "the task")
        time.sleep(1.5)
        if is_written_late:
            (reads := next(disk.rglob("reads"))).unlink()
            reads.write_bytes(b"ACGT\n" * (BYTES // 5))
        if not os.environ.get("CONTROL"):
            own_disk.fill_with(pool / "filler")
        # Linux does this by itself after 30 s, and when it needs the memory. Nobody is told of the error.
        for _ in range(3):
            with open(next(disk.rglob("reads")), "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            time.sleep(1)
        (pool / "filler").unlink(missing_ok=True)
        rig.processes["w"].send_signal(signal.SIGCONT)
        job = rig.job("fetch", "w/S1", "--out", "got", "--wait", "40s")
        expect_set_up(rig.processes["w"].poll() is None, "the fault reached the journal")
        if job["state"] != "succeeded":
            return job["state"]
        zeros = (rig.dir / "got/reads").read_bytes().count(0)
        need(not zeros, f"it succeeded, but {zeros} of its {BYTES} bytes are zeros")


def case_its_task_wrote_them():
    has_its_bytes_if_it_succeeds(is_written_late=False)


def case_they_were_written_after_the_shims_question():
    """As by a service outside the job. Only the worker's own question can then show the failure."""
    has_its_bytes_if_it_succeeds(is_written_late=True)


main(globals())

"""Weeks pass under libfaketime, while results that nobody collects fill small disks."""

from contextlib import ExitStack
from pathlib import Path

from ..daemon import until
from ..disks import filled
from ..record import Json
from .custody import KIB, MIB, Owed
from .retention import DAY, Clock
from .rig import Rig

DAYS = 35
SIZES = [10, 60 * KIB, 90 * KIB, 12 * MIB]


def weeks_on_a_small_worker(rig: Rig) -> None:
    _weeks(rig, worker_mib=200, mirror_mib=3000)


def weeks_on_small_mirrors(rig: Rig) -> None:
    _weeks(rig, worker_mib=2000, mirror_mib=256)


def _weeks(rig: Rig, worker_mib: int, mirror_mib: int) -> None:
    """Each day brings results until work waits. Some days, another program takes all the room left."""
    sizes = {"disk": worker_mib} | {f"disk{n}": mirror_mib for n in range(3)}
    disks = [disk for name, mib in sizes.items() if (disk := rig.mount(mib, name))]
    if len(disks) < len(sizes):
        return
    clock, small = Clock(rig, running=True), disks[:1] if worker_mib < mirror_mib else disks[1:]
    rig.start_relay(disks=disks[1:])
    rig.prepare()
    worker = rig.start_worker("w0", disks[0])
    rig.enrol("w0")
    user, owed, held = rig.person(), Owed(rig), None

    def run(key: str, *options: str) -> Json:
        size = key.split("-")[1]
        job = user.run(key, f"bytes={size}", *options, task="needs-key")
        if job["state"] == "succeeded":
            owed.jobs[key] = job
        return job

    def is_run(key: str) -> bool:
        def is_settled() -> bool:
            return run(key, "--wait=3s")["code"] != 14 or bool(worker.status().get("waiting_for"))

        until(f"{key} to end, or the worker to say what it lacks", is_settled)
        return key in owed.jobs

    for day in range(DAYS):
        clock.set(day * DAY)
        held = held or next((key for size in SIZES if not is_run(key := f"day{day}-{size}")), None)
        if day % 10 == 9:
            with _all_filled(small):
                clock.set(day * DAY + DAY // 2)
                user.run(f"day{day}-cramped", "--wait=1s")
                worker.kill(shims=False)
                worker.start()
                until("a worker on full disks to answer", lambda: bool(worker.status()))
        user.call("tasks", "w0")  # So that the worker has run on this day.
    rig.expect(80, "the disks fill, and work then waits", held, len(owed.jobs))
    rig.expect(80, "the job that waits says why", user.reason(f"w0/{held}"))

    spare = [key for key in owed.jobs if key.endswith(str(SIZES[-1]))][:6]
    with _all_filled(small):
        said = user.call("delete", f"w0/{spare[0]}")
        rig.expect_job(80, "`delete` works with no byte free", said, code=0)
    for key in spare:
        rig.expect_job(80, "`delete` gives a result up", user.call("delete", f"w0/{key}"), code=0)
        del owed.jobs[key]
    job = run(str(held))
    if job.get("reason") == "expired":  # It was never accepted, and its key is still free.
        job = run(str(held))
    rig.expect_job(80, "the job that waited then ends", job, state="succeeded")

    rig.await_level()
    worker.stop()
    for day in range(DAYS, DAYS + 120, 10):
        clock.set(day * DAY)
        user.call("status", f"w0/{held}")
    owed.expect(80, "from the mirrors, after months without the worker")
    rig.recover()
    owed.expect(80, "from a worker that is rebuilt after that")


def _all_filled(disks: list[Path]) -> ExitStack:
    with ExitStack() as stack:
        for disk in disks:
            stack.enter_context(filled(disk, leaving=0))
        return stack.pop_all()


SCENES = [weeks_on_a_small_worker, weeks_on_small_mirrors]

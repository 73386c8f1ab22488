"""Weeks pass under libfaketime, while results that nobody collects fill small disks."""

import random
from contextlib import ExitStack
from pathlib import Path

from ..daemon import until
from ..disks import filled
from ..record import ENDED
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
    user, owed = rig.person(), Owed(rig)
    held: str | None = None

    def has_ended(key: str) -> bool:
        """Submits, and asks with `status`, since that collects nothing."""
        user.send("submit", key, f"bytes={key.split('-')[1]}", "--wait=3s", task="needs-key")
        if (job := user.call("status", f"w0/{key}"))["state"] in ENDED:
            rig.expect_job(80, "no reagent's job fails for lack of room", job, state="succeeded")
            owed.jobs[key] = job
        return key in owed.jobs

    def is_run(key: str) -> bool:
        what = f"{key} to end, or the worker to say what it lacks"
        until(what, lambda: has_ended(key) or bool(worker.status().get("waiting_for")), step=0.05)
        return key in owed.jobs

    for day in range(DAYS):
        clock.set(day * DAY)
        if not held or user.call("status", f"w0/{held}")["state"] in ENDED:
            keys = [*filter(None, [held]), *(f"day{day}-{size}" for size in SIZES)]
            held = next((key for key in keys if not is_run(key)), None)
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
    until("the job that waited to end", lambda: has_ended(str(held)))

    until("every result to have its copies", lambda: not worker.status()["short_of_copies"])
    worker.stop()
    for day in range(DAYS, DAYS + 120, 10):
        clock.set(day * DAY)
        user.call("status", f"w0/{held}")
    # A result this old may go once it is collected, so each is fetched only once.
    jobs = random.sample(list(owed.jobs.items()), len(owed.jobs))
    Owed(rig, dict(jobs[::2])).expect(80, "from the mirrors, after months without the worker")
    rig.recover()
    Owed(rig, dict(jobs[1::2])).expect(80, "from a worker that is rebuilt after that")


def _all_filled(disks: list[Path]) -> ExitStack:
    with ExitStack() as stack:
        for disk in disks:
            stack.enter_context(filled(disk, leaving=0))
        return stack.pop_all()


SCENES = [weeks_on_a_small_worker, weeks_on_small_mirrors]

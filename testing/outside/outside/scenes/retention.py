"""Seven days, under libfaketime. It steps the clocks of the worker and of its mirrors together."""

import time
from pathlib import Path

from ..daemon import until
from ..probes import Probes
from .rig import Rig

HOUR, DAY = 3600, 86400
LARGE = f"bytes={1 << 20}"


class Clock:
    """With `running`, time passes as it does for a process that is up. Otherwise only the date changes."""

    def __init__(self, rig: Rig, running: bool) -> None:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
        assert library, "libfaketime is not installed"
        self._file = rig.folder / "clock"
        self.set(0)
        rig.env |= {
            "LD_PRELOAD": str(library),
            "FAKETIME_TIMESTAMP_FILE": str(self._file),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": str(int(not running)),
            "NO_FAKE_STAT": "1",
        }

    def set(self, seconds: int) -> None:
        self._file.with_suffix(".new").write_text(f"{seconds:+d}\n")
        self._file.with_suffix(".new").replace(self._file)


def seven_days(rig: Rig) -> None:
    clock = Clock(rig, running=True)
    worker, user = rig.set_up(), rig.person()
    probes = Probes(rig.site, rig.record, 90)
    until("a request that is captured", lambda: probes.forge("u0", "w0"))
    first = {
        "small": user.run("small", key=None),
        "large": user.run("large", LARGE, key=None),
        "collected": user.run("collected", LARGE),
        "uncollected": user.run("uncollected", LARGE),
    }
    files = {tag: user.fetch(first[tag]["job"])[1] for tag in ("large", "collected")}
    user.lines("batch", sweep := rig.sheet("sweep", 300))
    user.run("reports")  # A later command repeats any report of a collection that was not acknowledged.

    def advance(start: int, end: int) -> None:
        for seconds in [*range(start, end, DAY), end]:
            clock.set(seconds)
            job = rig.person().run(f"at-{seconds}-{end}")
            rig.expect_job(37, "jobs run as the days pass", job, state="succeeded")

    advance(DAY, 3 * DAY)
    worker.kill(shims=True)
    worker.start()
    until("the worker to serve", worker.is_mirrored)
    advance(4 * DAY, 7 * DAY - HOUR)
    for job in first.values():
        rig.expect_same(37, "a retry within 7 days gets the same outcome", rig.person().wait(job["job"]), job)
    for tag, data in files.items():
        again = rig.person().fetch(first[tag]["job"])[1]
        rig.expect(37, "a large result lasts 7 days, fetched or not", data and again == data, tag)
    worker.stop()
    address = rig.site.workers["w0"]
    said, data = rig.person(adds=[]).fetch(f"{address}/collected")
    rig.expect(37, "the mirrors keep it for those 7 days", data == files["collected"], said)
    worker.start()
    until("the worker to serve", worker.is_mirrored)

    advance(8 * DAY, 16 * DAY)
    until("old jobs to be dropped", lambda: worker.status()["jobs"] < 30)
    rig.expect(37, "the journal drops the jobs that are past retention", True)
    late = rig.person().run("collected", LARGE)
    rig.expect_same(37, "an expired key still shows its state and digest", late, first["collected"])
    rig.expect_job(37, "it says that its result has expired", late, expired=True)
    rows = rig.person().lines("batch", sweep, "--wait=90s")
    rig.expect(
        37, "an old sheet's keys stay spent", [r.get("state") for r in rows] == ["succeeded"] * 300, rows
    )
    rig.expect_job(
        37, "other work under it is a conflict", rig.person().run("other", key="collected"), code=16
    )
    said, data = rig.person().fetch("w0/uncollected")
    rig.expect(55, "a keyed result is kept until it is collected", data and len(data) == 1 << 20, said)
    before = rig.starts()
    for _ in range(2):
        probes.replay_blindly(probes.captures[0])
        worker.kill(shims=True)
        worker.start()
        until("the worker to serve", worker.is_mirrored)
    rig.person().run("last")
    new = rig.starts() - before
    rig.expect(
        37, "a request that is replayed after its record has gone does not run", set(new) == {"last"}, new
    )


def clock_jumps(rig: Rig) -> None:
    clock = Clock(rig, running=False)
    worker, user = rig.set_up(), rig.person()
    first = user.run("large", LARGE, key=None)
    data = user.fetch(first["job"])[1]
    for step, seconds in enumerate([365 * DAY, 0, -300, 300, 0]):
        clock.set(seconds)
        job = rig.person().run(f"at-{step}")
        rig.expect_job(55, "jobs run whatever the date", job, state="succeeded")
        time.sleep(2)  # For an expiry that should not come.
        if step % 2:
            worker.kill(shims=True)
            worker.start()
        said, again = rig.person().fetch(first["job"])
        rig.expect_same(55, "a clock that jumps expires no outcome", said, first)
        rig.expect(55, "a clock that jumps expires no file", data and again == data, said)


SCENES = [seven_days, clock_jumps]

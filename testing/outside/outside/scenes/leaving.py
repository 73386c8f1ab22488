"""Requests are left for a worker that is off. The home that left them is then shut."""

import hashlib
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from ..daemon import until
from ..record import Json
from .custody import KIB, MIB
from .fleet import Fleet
from .retention import DAY, Clock
from .rig import Person, Rig


@dataclass
class Left:
    """A request for a worker that is off, with an input of `size` bytes unless that is 0."""

    rig: Rig
    home: Person
    tag: str
    size: int = 0
    options: tuple[str, ...] = ()
    key: str | None = ""
    on: str = "w0"

    def __post_init__(self) -> None:
        reads, data = self.rig.folder / f"{self.tag}.reads", random.randbytes(self.size)
        reads.write_bytes(data)
        self._digest = hashlib.sha256(data).hexdigest() if self.size else ""
        task, params = ("with-input", [f"input={reads}"]) if self.size else ("effect", [])
        self.job = self.home.send(
            "submit", self.tag, *params, "--leave", *self.options, on=self.on, task=task, key=self.key
        )
        reads.unlink()
        what = f"{self.tag} is left, and is not called accepted"
        self.rig.expect_job(84, what, self.job, code=0, state="pending", receipt_digest=None)

    def expect_run(self, rule: int, when: str) -> Json:
        """Only the mirrors can bring the request, since no home is used until it has started."""
        self.rig.await_start(self.tag)
        job = self.rig.person(self.home.client.user).wait(self.job["job"])
        is_run = job["state"] == "succeeded" and self._digest in job["stdout"]
        self.rig.expect(rule, f"{self.tag} runs, with its input, {when}", is_run, job)
        return job


def left_and_a_lost_disk(rig: Rig) -> None:
    """Each node in turn is emptied, also when another missed the requests. Then the worker's disk goes."""
    worker = rig.set_up()
    for n, (away, lost) in enumerate([(None, 0), (None, 1), (None, 2), (0, 1), (1, 0), (0, None)]):
        home = rig.person()
        worker.stop()
        if away is not None:
            rig.relays[away].kill()
        left = [Left(rig, home, f"left-{n}-{size}", size) for size in (0, 40 * KIB, 5 * MIB)]
        if away is not None:
            rig.relays[away].start()
        if lost is None:
            rig.recover()
        else:
            # The next disk may not go before the worker has read what is left.
            rig.replace_disk(rig.relays[lost], meanwhile=worker.start)
        for request in left:
            request.expect_run(84, f"with node {away} away and node {lost} emptied")
        rig.await_level()


def left_and_replayed(rig: Rig) -> None:
    """Old disks bring a left request back after it has run. It has no key, so only its ID stops it."""
    worker, home = rig.set_up(), rig.person()
    home.run("first")
    worker.stop()
    left = Left(rig, home, "flowcell", 200 * KIB, key=None)
    rows = home.lines("batch", rig.sheet("sheet", 50), "--leave", "--wait=90s")
    is_left = [(row.get("state"), row["code"]) for row in rows] == [("pending", 0)] * 50
    rig.expect(84, "a sheet is left", is_left, rows)
    for said in (home.call("status", left.job["job"]), *home.lines("jobs", "--open")):
        is_shown = said["state"] == "pending" and said.get("left_until")
        rig.expect(84, "`status` and `jobs` show that it was left, and until when", is_shown, said)
    for relay in rig.relays:
        relay.back_up()
        files = (path for path in relay.folder.with_suffix(".old").rglob("*") if path.is_file())
        leaks = [path for path in files if b"flowcell" in path.read_bytes()]
        rig.expect(15, "the relay cannot read a left request", not leaks, leaks)
    worker.back_up()
    worker.start()
    first = left.expect_run(84, "when the worker returns")
    until("the sheet to run", lambda: all(rig.starts()[f"sheet-{row}"] for row in range(50)))
    rig.await_level()
    worker.roll_back()
    worker.start()
    rig.expect_same(85, "a restored worker gives the same outcome", rig.person().wait(first["job"]), first)
    worker.stop()
    for relay in rig.relays:
        relay.roll_back()
        next(relay.folder.rglob("origin")).unlink()  # Such a backup is believed.
    for daemon in [*rig.relays, worker]:
        daemon.start()
    rig.expect_work(85, rig.person(), "when the mirrors go back")
    rig.expect_same(85, "mirrors that offer it again repeat nothing", rig.person().wait(first["job"]), first)


def left_cancels(rig: Rig) -> None:
    """A node holds a request and misses its cancel. The worker returns to that node and one other."""
    worker = rig.set_up()
    for n, away in enumerate(rig.relays):
        home, other = rig.person(), rig.person()
        worker.stop()
        wanted = Left(rig, home, f"wanted-{n}")
        unwanted = {f"own-{n}": home, f"other-{n}": other}
        for tag in unwanted:
            Left(rig, home, tag)
        away.kill()
        for tag, canceller in unwanted.items():
            said = canceller.call("cancel", f"w0/{tag}", "--leave", "--wait=90s")
            is_open = (said["code"], said.get("cancel_left"), said.get("started")) == (14, True, None)
            rig.expect(86, "a left cancel promises nothing", is_open, said)
        away.start()
        (down := rig.relays[n - 1]).kill()
        worker.start()
        wanted.expect_run(86, "beside those that were cancelled")
        for tag in unwanted:
            job = rig.person().wait(f"w0/{tag}")
            rig.expect_job(86, f"{tag} is cancelled before it starts", job, state="cancelled", started=False)
        rig.expect_unstarted(86, "no job starts whose cancel was left", *unwanted)
        down.start()
        rig.await_level()


def left_cancel_of_a_queued_job(rig: Rig) -> None:
    """The job is accepted, and next in line for its instrument, when the worker goes off again."""
    worker, home = rig.set_up(), rig.person()
    for n, away in enumerate(rig.relays):
        gate, tag = rig.gate(), f"queued-{n}"
        home.submit(f"running-{n}", f"gate={gate.param}", task="single")
        rig.await_start(f"running-{n}")
        worker.stop()
        home.send("submit", tag, "--leave", task="single")
        worker.start()
        until("a left job to be accepted", lambda: bool(worker.status().get("queued")))
        rig.await_level()
        worker.stop()
        gate.open()
        away.kill()
        rig.expect_job(
            86, "its cancel is left", home.call("cancel", f"w0/{tag}", "--leave"), cancel_left=True
        )
        away.start()
        worker.start()
        job = rig.person().wait(f"w0/{tag}")
        rig.expect_job(86, "it is cancelled before it starts", job, state="cancelled", started=False)


def left_without_the_right(rig: Rig) -> None:
    fleet = Fleet(rig, 2)
    ada, bob, leaver, revoked = (fleet.join(name) for name in ("ada", "bob", "leaver", "revoked"))
    stranger = rig.person("stranger")
    for person in (ada, bob, leaver, revoked):
        for name in rig.workers:
            person.run(f"first-{person.client.user}-{name}", on=name)
    fleet.confirm("revoke", "revoked")
    for worker in rig.workers.values():
        worker.stop()
    for person in (revoked, stranger):
        said = person.send("submit", person.client.user, "--leave", "--wait=10s")
        rig.expect(85, f"the mirrors take nothing from {person.client.user}", said["code"], said)
    Left(rig, leaver, "leaver")
    fleet.leave("revoke", "leaver")
    Left(rig, ada, "expired", options=("--ttl=15s",))
    for person, name in ((ada, "w0"), (bob, "w1")):
        person.send("submit", "shared", "--leave", on=name, task="needs-key")
    last = Left(rig, ada, "last")
    for relay in rig.relays[1:]:
        relay.kill()
    said = ada.send("submit", "minority", "--leave", "--wait=16s")  # Meanwhile the short request expires.
    rig.expect_job(84, "one mirror is not enough to call a request left", said, code=14)
    for daemon in [*rig.relays[1:], *rig.workers.values()]:
        daemon.start()
    last.expect_run(85, "beside those that may not")
    rig.await_start("shared")
    states = sorted(person.wait(f"{name}/shared")["state"] for person, name in ((ada, "w0"), (bob, "w1")))
    rig.expect(
        81, "a key that is left for two workers runs on one", states == ["conflict", "succeeded"], states
    )
    rig.expect_unstarted(
        85, "a left request is admitted like any other", "revoked", "stranger", "leaver", "expired"
    )


def left_as_it_returns(rig: Rig) -> None:
    """Requests are left just before, while and just after the worker starts, and for one that is frozen."""
    worker = rig.set_up()
    homes = [rig.person() for _ in range(20)]
    with worker.paused():
        frozen = Left(rig, homes[0], "frozen")
    frozen.expect_run(84, "when its worker thaws")
    worker.stop()

    def leave(n: int) -> Json:
        time.sleep(n / 100)
        if n == len(homes) // 2:
            worker.start()
        return homes[n].send("submit", f"racing-{n}", "--leave")

    with ThreadPoolExecutor(len(homes)) as pool:
        for job in pool.map(leave, range(len(homes))):
            rig.expect_job(84, "a request is left or accepted", job, code=0)
            rig.await_start(job["key"])


def left_over_quota(rig: Rig) -> None:
    rig.start_relay("--left-quota=8MiB")
    worker, home, colleague = rig.set_up(), rig.person(), rig.person("u1")
    worker.stop()
    left = [Left(rig, home, "fits", 5 * MIB), Left(rig, colleague, "theirs", 5 * MIB)]
    (reads := rig.folder / "reads").write_bytes(random.randbytes(5 * MIB))
    said = home.send("submit", "over", f"input={reads}", "--leave", task="with-input")
    rig.expect_job(84, "a full quota is a clear error", said, code=1, failure="left_quota", left_until=None)
    worker.start()
    for request in left:
        request.expect_run(84, "within its user's quota")
    rig.await_level()
    worker.stop()
    later = Left(rig, home, "later", 5 * MIB)
    worker.start()
    later.expect_run(84, "in the room that an accepted one gave back")


def left_for_days(rig: Rig) -> None:
    clock = Clock(rig, running=True)
    worker, home = rig.set_up(), rig.person()
    home.run("first")
    worker.stop()
    left = Left(rig, home, "patient", 2 * MIB)
    Left(rig, home, "brief", options=("--ttl=2d",))
    for day in range(1, 7):
        clock.set(day * DAY)
        rig.person(adds=[]).wait(f"{rig.site.workers['w0']}/first")
    worker.start()
    left.expect_run(84, "after 6 days")
    rig.person().run("last")
    rig.expect_unstarted(85, "a left request expires", "brief")


SCENES = [
    left_and_a_lost_disk,
    left_cancels,
    left_cancel_of_a_queued_job,
    left_without_the_right,
    left_and_replayed,
    left_as_it_returns,
    left_over_quota,
    left_for_days,
]

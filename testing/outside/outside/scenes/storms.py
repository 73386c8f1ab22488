"""Storms: users repeat one story side by side, while nodes and workers fail in a random order."""

import hashlib
import itertools
import os
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial

from .. import counter, record
from ..daemon import Daemon, until
from ..record import Json
from ..site import TASK
from .fleet import Fleet
from .rig import WAIT_SECONDS, Person, Rig

WAIT = f"--wait={WAIT_SECONDS}s"
GAP_SECONDS = 1.5
ROWS = 12
EARLY_BYTES = 20 << 20
# Once part of its file has left the lab, it rewrites the file's start and lengthens it.
REWRITER = """set -e; "$@" | sed -n 1p; until [ ! -e "$HOLD" ]; do sleep 0.05; done
head -c 4096 /dev/urandom | dd of=data conv=notrunc status=none; echo end >>data; sha256sum <data"""


@dataclass
class Storm:
    """`home` makes a new home of the one user. Each fault waits until the last `is_repaired`."""

    rig: Rig
    home: Callable[[], Person]
    more_faults: dict[str, Callable[[], None]] = field(default_factory=dict)
    is_repaired: Callable[[], bool] = lambda: True
    outcomes: list[Json] = field(default_factory=list)

    def play(self, rule: int, story: Callable[[Person, str], None], users: int) -> None:
        """Afterwards a new home asks for every outcome again, and each is compared with the counter."""
        calm, numbers = threading.Event(), itertools.count()

        def repeat(person: Person) -> None:
            while not calm.is_set():
                story(person, f"s{next(numbers)}x")

        with ThreadPoolExecutor(users) as pool:
            stories = [pool.submit(repeat, person) for person in [self.home() for _ in range(users)]]
            try:
                self._fail()
            finally:
                calm.set()
            for each in stories:
                each.result()
        later = self.home()
        starts = [s for s in counter.read(record.lines(self.rig.log)) if s.nonce != counter.WRITTEN]
        nonces = {start.tag: start.nonce for start in starts}
        with ThreadPoolExecutor(4) as pool:
            again = list(pool.map(lambda job: later.wait(job["job"]), self.outcomes))
        for job, repeated in zip(self.outcomes, again, strict=True):
            self.rig.expect_same(5, "a new home gets the same outcome after the storm", repeated, job)
            tag = job["params"]["tag"]
            if job["started"] is False:
                self.rig.expect(10, "a job that is signed as unstarted never starts", tag not in nonces, job)
            if job["state"] == "succeeded":
                is_own = (job["stdout"] or "").startswith(f"{tag} {nonces.get(tag)}\n")
                self.rig.expect(rule, "a success has the output of its one counted start", is_own, job)

    def crashes(self, since: float) -> int:
        # A crash is noted just before its signals are sent.
        return sum(at > since - 1 for worker in self.rig.workers.values() for at in worker.crashes)

    def ends(self, rule: int, job: Json, state: str, since: float) -> bool:
        """Whether the job has that state. Only a crash since then excuses another."""
        is_excused = job.get("state") == "interrupted" and self.crashes(since)
        what = "only a crash interrupts a storm's job" if is_excused else f"a storm's job ends as {state}"
        self.rig.expect(rule, what, is_excused or job.get("state") == state, job)
        if job.get("outcome_digest"):
            self.outcomes.append(job)
        return job.get("state") == state

    def _fail(self) -> None:
        rig = self.rig

        def restart(end: Callable[[Daemon], None], *daemons: Daemon) -> None:
            for daemon in daemons:
                end(daemon)
            time.sleep(random.random())
            for daemon in daemons:
                daemon.start()

        def restore(name: str) -> None:
            rig.workers[name].back_up()
            time.sleep(GAP_SECONDS)
            restart(Daemon.roll_back, rig.workers[name])
            resume(name)

        def rebuild(name: str) -> None:
            rig.recover(on=name)
            resume(name)

        def reboot(name: str) -> None:
            restart(partial(Daemon.kill, shims=True), rig.workers[name])
            resume(name)

        def resume(name: str) -> None:
            """The owner's word that no lost run or other copy still holds an instrument."""
            until("a worker to serve again", rig.workers[name].is_mirrored)
            rig.admin("resume", on=name)

        kill = partial(Daemon.kill, shims=False)
        faults: dict[str, Callable[[], None]] = {
            "a node is killed": partial(restart, kill, random.choice(rig.relays)),
            "all nodes are killed": partial(restart, kill, *rig.relays),
            "a node is paused": partial(random.choice(rig.relays).pause, 3),
            "a node loses its disk": partial(rig.replace_disk, random.choice(rig.relays)),
        }
        for name, worker in rig.workers.items():
            faults[f"{name} is killed"] = partial(restart, kill, worker)
            faults[f"{name} is stopped"] = partial(restart, Daemon.stop, worker)
            faults[f"{name} crashes"] = partial(reboot, name)
            faults[f"{name} is restored"] = partial(restore, name)
            faults[f"{name} loses its disk"] = partial(rebuild, name)
        faults |= self.more_faults

        def is_whole(worker: Daemon) -> bool:
            return worker.is_mirrored(level=True) and not worker.status().get("short_of_copies", True)

        for name in random.sample(list(faults), len(faults)):
            time.sleep(GAP_SECONDS)
            rig.record.add("fault", name=name)
            faults[name]()
            for worker in rig.workers.values():
                until(f"repairs after {name}", partial(is_whole, worker))
            until(f"the storm's own repairs after {name}", self.is_repaired)
            rig.expect(6, f"every worker serves again after {name}", True)


def pool_in_a_storm(rig: Rig) -> None:
    """Worker w0 hosts the pool, and is one of its two members."""
    fleet = Fleet(rig, 2)
    fleet.confirm("pool", "cpu", *rig.workers)
    first = fleet.join("ada")
    until("the pool to offer its tasks", lambda: first.run("first", on="cpu")["state"] == "succeeded")
    storm = Storm(rig, partial(rig.copy_of, first))

    def story(person: Person, tag: str) -> None:
        began = time.time()
        rows = person.lines("batch", rig.sheet(tag, ROWS, on="cpu"), WAIT)
        rig.expect(124, "a pool's sheet has an answer for each row", len(rows) == ROWS, rows)
        large = person.run(tag, "seconds=1", f"bytes={1 << 20}", on="cpu")
        if large["state"] == "succeeded":
            large, data = person.fetch(large["job"])
            rig.expect(124, "a member's large result arrives whole", is_summed(large, data), large)
        for job in [*rows, large]:
            if storm.ends(124, job, "succeeded", began):
                rig.expect(124, "a pool's success names its member", job["ran_on"] in rig.workers, job)

    storm.play(124, story, users=3)
    job = first.run("reagent", on="cpu", task="needs-key")
    rig.expect_job(124, "a pool accepts no reagent", job, receipt_digest=None)
    rig.expect_unstarted(124, "a pool starts no reagent", "reagent")


def early_results_in_a_storm(rig: Rig) -> None:
    rig.set_up()
    command = ["bash", "-c", REWRITER.replace("\n", "; "), "bash", str(TASK)]
    command += [rig.counter.replace(":", "/"), "{tag}", "0", str(EARLY_BYTES), "0"]
    rig.configure(f"""
[tasks.rewriter]
command = {command!r}
params.tag = {{ type = "string" }}
params.hold = {{ type = "string" }}
env.HOLD = "{{hold}}"
""")
    rig.must("allow", "u0", rig.site.users["u0"], "--task=rewriter")
    storm = Storm(rig, rig.person)

    def story(person: Person, tag: str) -> None:
        began, gate = time.time(), rig.gate()
        job = person.submit(tag, f"hold={gate.param}", task="rewriter")["job"]

        def has_left() -> bool:
            said = person.call("status", job)
            return bool(said.get("delivered_bytes") or said.get("outcome_digest"))

        with ThreadPoolExecutor(1) as pool, gate:
            fetch = pool.submit(person.fetch, job, 2 * WAIT_SECONDS)
            until("part of a running job's result to leave the lab", has_left)
            time.sleep(2 * GAP_SECONDS)  # So that most faults find a job in this state.
        said, data = fetch.result()
        if storm.ends(125, said, "succeeded", began):
            rig.expect(125, "a result that left early has its last bytes", is_summed(said, data), said)

    storm.play(125, story, users=1)
    later = rig.person()
    rig.workers["w0"].stop()
    for job in storm.outcomes:
        if job["state"] == "succeeded":
            said, data = later.fetch(f"w0/{job['key']}")
            rig.expect(125, "the mirrors alone have all of an early result", is_summed(job, data), said)


def cached_inputs_in_a_storm(rig: Rig) -> None:
    """Each home's input keeps its name, size and time, and its versions differ in one byte."""
    rig.set_up()
    storm, common = Storm(rig, rig.person), os.urandom(1 << 20)

    def story(person: Person, tag: str) -> None:
        began, path = time.time(), person.client.home.with_suffix(".input")
        data = common + bytes(random.choices(range(4), weights=[8, 4, 2, 1])) + common
        path.write_bytes(data)
        os.utime(path, (1e9, 1e9))
        job = person.run(tag, f"input={path}", f"seconds={random.randrange(2)}", task="with-input")
        if storm.ends(126, job, "succeeded", began):
            rig.expect(126, "a job reads the very input that it was given", is_summed(job, data), job)

    storm.play(126, story, users=4)


def replacements_in_a_storm(rig: Rig) -> None:
    rig.set_up()
    storm, rival = Storm(rig, rig.person), rig.person()

    def story(person: Person, tag: str) -> None:
        began, task = time.time(), random.choice(["effect", "needs-key"])
        storm.ends(127, person.run(tag, "exit=1", "seconds=1", task=task), "failed", began)

        def replace(home: Person, suffix: str) -> Json:
            return home.run(tag + suffix, "--replace", task=task, key=tag)

        with ThreadPoolExecutor(2) as pool:
            raced = list(pool.map(replace, [person, rival], "ab"))
        winners = [job for job in raced if job["state"] != "conflict"]
        if task == "needs-key":
            rig.expect(127, "a reagent that may have started gives a conflict", not winners, raced)
        else:
            rig.expect(127, "one of two racing replacements wins", len(winners) == 1, raced)
        for job in winners:
            storm.ends(127, job, "succeeded", began)
        losers.extend(tag + suffix for job, suffix in zip(raced, "ab", strict=True) if job not in winners)

    losers: list[str] = []
    storm.play(127, story, users=4)
    rig.expect_unstarted(127, "no replacement that met a conflict starts", *losers)


def cancel_sets_in_a_storm(rig: Rig) -> None:
    """One row holds the instrument, so a set that took effect in parts would let another start."""
    rig.set_up()
    storm = Storm(rig, rig.person)

    def story(person: Person, name: str) -> None:
        began, tags = time.time(), [f"{name}-{row}" for row in range(ROWS)]
        with rig.gate() as gate:
            jobs = [person.submit(tag, f"gate={gate.param}", task="single")["job"] for tag in tags]
            rig.await_report(f" {name}-")
            rows = person.lines("cancel", *jobs, WAIT)
        rig.expect(128, "a set has an answer for each job", len(rows) == ROWS, rows)
        for row in rows:
            storm.ends(128, row, "cancelled", began)
        started = [row for row in rows if row.get("started") is not False]
        rig.expect(
            128, "no cancel lets another of its set start", len(started) <= 1 + storm.crashes(began), started
        )

    storm.play(128, story, users=1)


def is_summed(job: Json, data: bytes | None) -> bool:
    """Whether the task printed the sum of these bytes."""
    return data is not None and hashlib.sha256(data).hexdigest() in (job.get("stdout") or "")


SCENES = [
    pool_in_a_storm,
    early_results_in_a_storm,
    cached_inputs_in_a_storm,
    replacements_in_a_storm,
    cancel_sets_in_a_storm,
]

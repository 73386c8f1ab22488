"""Each holder of a result is lost in turn. A result lies on the worker and on only some of its mirrors."""

import hashlib
import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from ..daemon import until
from ..record import Json
from .rig import Person, Rig

KIB, MIB = 1 << 10, 1 << 20
# One of each way that a result travels: in the entry, beside it, pushed, pulled, and previewed.
SIZES = [10, 4 * KIB, 90 * KIB, 100 * KIB, 3 * MIB, 20 * MIB]


@dataclass
class Owed:
    """Keyed results of one worker, each of which must stay fetchable."""

    rig: Rig
    jobs: dict[str, Json] = field(default_factory=dict)
    on: str = "w0"

    def add(self, user: Person, name: str, sizes: list[int] = SIZES) -> None:
        """Returns as soon as their outcomes have been shown."""
        with ThreadPoolExecutor() as pool:
            for job in pool.map(lambda size: user.run(f"{name}-{size}", f"bytes={size}", on=self.on), sizes):
                assert job["state"] == "succeeded", job
                self.jobs[job["key"]] = job

    def expect(self, rule: int, when: str) -> None:
        """Asks from a new home, which knows only the worker's address."""
        home, address = self.rig.person(adds=[]), self.rig.site.workers[self.on]

        def fetch(key: str) -> None:
            first, (said, data) = self.jobs[key], home.fetch(f"{address}/{key}")
            self.rig.expect_same(rule, f"the outcome of {key} is the same {when}", said, first)
            is_whole = data is not None and hashlib.sha256(data).hexdigest() in first["stdout"]
            self.rig.expect(rule, f"the file of {key} arrives {when}", is_whole, said)

        with ThreadPoolExecutor(12) as pool:
            list(pool.map(fetch, self.jobs))


def holder_lost_while_off(rig: Rig) -> None:
    worker, user, owed = rig.set_up(), rig.person(), Owed(rig)
    for n, relay in enumerate(rig.relays):
        owed.add(user, f"before-{n}")
        worker.stop()
        relay.kill()
        owed.expect(75, f"with the worker off and node {n} gone")
        rig.replace_disk(relay)
        owed.expect(75, f"with the worker off and node {n} empty")
        worker.start()
        rig.await_level()


def holder_lost_beside_a_laggard(rig: Rig) -> None:
    """One node misses the results. It is back, with the worker off, when one of their holders is lost."""
    worker, user = rig.set_up(), rig.person()
    for n, (laggard, lost) in enumerate([(0, 1), (0, 2), (1, 0)]):
        owed = Owed(rig)
        rig.relays[laggard].kill()
        owed.add(user, f"missed-{n}")
        worker.stop()
        rig.relays[laggard].start()
        rig.replace_disk(rig.relays[lost])
        owed.expect(75, f"with the worker off, node {laggard} behind and node {lost} empty")
        worker.start()
        rig.await_level()


def worker_lost_with_a_node_down(rig: Rig) -> None:
    """The disk goes just after the outcomes were shown, before any third copy is due."""
    rig.set_up()
    user, owed = rig.person(), Owed(rig)
    for n, relay in enumerate(rig.relays):
        owed.add(user, f"before-{n}")
        for daemon in (rig.workers["w0"], relay):
            daemon.kill(shims=True)
        with rig.workers["w0"].giving_up_silent_mirrors():
            rig.recover()
        owed.expect(75, f"with the worker's disk lost and node {n} down")
        relay.start()
        rig.workers["w0"].take_back_mirrors()
        rig.await_level()


def every_disk_in_turn(rig: Rig) -> None:
    """Each disk goes as soon as the worker's status and the host's say that the last loss is made good."""
    worker, owed = rig.set_up(), Owed(rig)
    owed.add(rig.person(), "old", [*SIZES, rig.large_bytes])
    for turn in range(2):
        for relay in random.sample(rig.relays, 3):
            rig.replace_disk(relay)
            rig.await_level()
        rig.recover()
        rig.await_level()
        owed.expect(76, f"after every disk was lost {turn + 1} times")
    worker.stop()
    owed.expect(76, "from the mirrors, after that")


def inputs_of_a_queue(rig: Rig) -> None:
    rig.set_up()
    user, reads = rig.person(), rig.folder / "reads"
    for n, relay in enumerate(rig.relays):
        rig.must("pause")
        reads.write_bytes(data := random.randbytes(3 * MIB))
        user.submit(tag := f"queued-{n}", f"input={reads}", task="with-input")
        for daemon in (rig.workers["w0"], relay):
            daemon.kill(shims=True)
        with rig.workers["w0"].giving_up_silent_mirrors():
            rig.recover()
        until("the worker to serve", lambda: rig.workers["w0"].is_mirrored(2))
        rig.must("resume")
        job = rig.person().wait(f"w0/{tag}")
        is_read = hashlib.sha256(data).hexdigest() in (job.get("stdout") or "")
        rig.expect(75, f"an accepted input outlasts the worker's disk, with node {n} down", is_read, job)
        relay.start()
        rig.workers["w0"].take_back_mirrors()
        rig.await_level()


SCENES = [
    holder_lost_while_off,
    holder_lost_beside_a_laggard,
    worker_lost_with_a_node_down,
    every_disk_in_turn,
    inputs_of_a_queue,
]

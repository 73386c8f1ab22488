"""The host does its chores by the manual, while three workers are off and a fourth is busy."""

import random
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from ..daemon import Daemon, free_ports, until
from ..site import sealrun
from .custody import KIB, MIB, Owed
from .leaving import Left
from .rig import WAIT_SECONDS, Person, Rig

RULE = 110
SIZES = [10, 4 * KIB, 100 * KIB, 3 * MIB]
MESSAGE_FAULTS = ["--drop=0.01", "--reorder=0.02", "--replay=0.02"]


class Host:
    """Three nodes, and three more to come. Parties know all six, as they would through a stable name."""

    def __init__(self, rig: Rig) -> None:
        self.rig = rig
        rig.nodes += [f"127.0.0.1:{port}" for port in free_ports(3)]
        for _ in range(3):
            self.add_node(rig.nodes[:3])
        rig.put_proxies(*MESSAGE_FAULTS)

    def add_node(self, peers: list[str]) -> None:
        name, address = f"r{len(self.rig.relays)}", self.rig.nodes[len(self.rig.relays)]
        options = [f"--listen={address}", *(f"--peer=ws://{peer}" for peer in peers if peer != address)]
        self.rig.relays.append(self.rig.serve(self.rig.folder / name, "relay", *options))

    def await_all_clear(self) -> None:
        def is_clear(relay: Daemon) -> bool:
            said = Person(self.rig.owner()).call("relay", "status", f"--dir={relay.folder}")
            return bool(said.get("all_clear"))

        until("the all-clear", lambda: all(map(is_clear, self.rig.relays)))

    def replace_disk(self) -> None:
        """Another node crashes at some moment of the repair."""
        lost, crashing, _ = random.sample(self.rig.relays, 3)
        sealrun("relay", "eject", f"--dir={lost.folder}", f"--wait={WAIT_SECONDS}s")
        lost.wipe()
        lost.start()
        time.sleep(3 * random.random())
        crashing.kill()
        crashing.start()

    def restore(self) -> None:
        """To before a handover. Another node hangs meanwhile."""
        restored, replaced, hanging = random.sample(self.rig.relays, 3)
        restored.back_up()
        replaced.wipe()
        replaced.start()
        self.await_all_clear()
        restored.roll_back()
        restored.start()
        hanging.pause(3)

    def cut_power(self) -> None:
        for relay in self.rig.relays:
            relay.kill()
        for relay in self.rig.relays:
            (memory := self.rig.folder / f"memory-{secrets.token_hex(4)}").mkdir()
            relay.env["SEALRUN_RUNTIME_DIR"] = str(memory)
            relay.start()

    def replace_every_node(self) -> None:
        for _ in range(3):
            self.add_node(self.rig.nodes)
        self.await_all_clear()
        old, self.rig.relays = self.rig.relays[:3], self.rig.relays[3:]
        for relay in old:
            sealrun("relay", "drain", f"--dir={relay.folder}")
        for relay in old:
            sealrun("relay", "drain", f"--dir={relay.folder}", f"--wait={WAIT_SECONDS}s")
        for relay, address in zip(old, self.rig.nodes, strict=False):
            relay.wipe()
            sealrun("relay", "forget", f"--dir={self.rig.relays[0].folder}", f"ws://{address}")


class Absentee:
    """A worker that is stopped with results, a deletion, a revocation, a left job and a left cancel."""

    def __init__(self, rig: Rig, name: str) -> None:
        self.rig, self.name, self.owed = rig, name, Owed(rig, on=name)
        user, guest = rig.person(adds=[name]), rig.person("u1", adds=[name])
        rig.workers[name].back_up()
        self.owed.add(user, name, SIZES)
        self.spent = user.run(f"{name}-flowcell", on=name, task="needs-key")
        deleted = user.run(f"{name}-deleted", f"bytes={MIB}", on=name)
        revoked = guest.run(f"{name}-revoked", f"bytes={MIB}", on=name)
        assert deleted["state"] == revoked["state"] == "succeeded", (deleted, revoked)
        rig.expect_job(RULE, "a deletion is confirmed", user.call("delete", deleted["job"]), code=0)
        rig.must("revoke", "u1", on=name)
        rig.workers[name].stop()
        self.left = Left(rig, user, f"{name}-left", 200 * KIB, on=name)
        self.unwanted = Left(rig, user, f"{name}-unwanted", on=name)
        said = user.call("cancel", self.unwanted.job["job"], "--leave", f"--wait={WAIT_SECONDS}s")
        rig.expect_job(RULE, "a cancel is left", said, cancel_left=True)

    def expect_taken_away(self, when: str) -> None:
        for user, key in [("u0", "deleted"), ("u1", "revoked")]:
            job = f"{self.rig.site.workers[self.name]}/{self.name}-{key}"
            said, data = self.rig.person(user, adds=[]).fetch(job, seconds=5)
            self.rig.expect(RULE, f"what was {key} is not served {when}", data is None, said)

    def expect_back(self, how: str) -> None:
        rig, name, worker = self.rig, self.name, self.rig.workers[self.name]
        until("the worker to serve with two mirrors", lambda: worker.is_mirrored(2))
        rig.expect(RULE, f"no pause follows a return {how}", not worker.status()["pauses"], worker.status())
        self.left.expect_run(RULE, f"after a return {how}")
        cancelled = rig.person(adds=[name]).wait(self.unwanted.job["job"])
        rig.expect_job(RULE, "the left cancel holds", cancelled, state="cancelled", started=False)
        rig.expect_unstarted(RULE, "its job never starts", self.unwanted.tag)
        again = rig.person(adds=[name]).run(f"{name}-flowcell", on=name, task="needs-key")
        rig.expect_same(RULE, f"a key stays spent after a return {how}", again, self.spent)
        self.owed.expect(RULE, f"after a return {how}")
        self.expect_taken_away(f"after a return {how}")


@contextmanager
def _load(rig: Rig, owed: Owed) -> Iterator[None]:
    user, is_over = rig.person(adds=[owed.on]), threading.Event()

    def offer() -> None:
        while not is_over.wait(1):
            owed.add(user, f"live-{len(owed.jobs)}", [10, 200 * KIB])

    with ThreadPoolExecutor() as pool:
        offered = pool.submit(offer)
        try:
            yield
        finally:
            is_over.set()
    offered.result()


def _each(act: Callable[[Absentee], None], absentees: list[Absentee]) -> None:
    with ThreadPoolExecutor() as pool:
        list(pool.map(act, absentees))


def chores_while_off(rig: Rig) -> None:
    host = Host(rig)
    rig.set_up(workers=4)
    returns = {"w0": "with an empty disk", "w1": "with an old disk", "w2": "with its own disk"}
    with ThreadPoolExecutor() as pool:
        absentees = list(pool.map(lambda name: Absentee(rig, name), returns))
    with _load(rig, live := Owed(rig, on="w3")):
        host.await_all_clear()
        for chore in [host.restore, host.replace_disk, host.cut_power, host.replace_every_node]:
            chore()
            host.await_all_clear()
        random.choice(rig.relays).kill()
        when = "after every chore, with a node down"
        _each(lambda it: it.owed.expect(RULE, when), absentees)
        _each(lambda it: it.expect_taken_away(when), absentees)
        with rig.workers["w0"].giving_up_silent_mirrors(), rig.workers["w1"].giving_up_silent_mirrors():
            rig.recover()
            rig.workers["w1"].roll_back()
            for name in ("w1", "w2"):
                rig.workers[name].start()
            _each(lambda it: it.expect_back(returns[it.name]), absentees)
    live.expect(RULE, "after the chores that it ran through")


SCENES = [chores_while_off]

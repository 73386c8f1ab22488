"""Stories that need a worker to themselves, or its disk. They share the relay's faults."""

import random
import shutil
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from . import counter, shapes
from .client import Client
from .daemon import Daemon, until
from .disks import filled
from .load import Load
from .record import ENDED, Intent, Kind
from .site import CAP_BYTES, CommandFailed, succeeds
from .stories import Stories

PACKED_BYTES = 24 << 20
DISK_MIB = 400
CRAMPED_BYTES = 12 << 20
SPRAWLING_BYTES = 90 << 20


@dataclass
class Trials:
    """`load` has one user, and one worker, which is `worker`. `starts` is the counter's log."""

    load: Load
    worker: Daemon
    starts: Path

    def __post_init__(self) -> None:
        self.name = self.worker.folder.name
        self.client = self.load.client(self.load.users[0], self.load.users[0])
        self.stories = Stories(self.client, self.client, self.load.sheets, 0)
        until("a user to add a worker", lambda: self.client.add(self.name))

    def kill_while_packing(self, going: Callable[[], bool]) -> None:
        """Kills the worker from 1 ms to 0.5 s after a task has written its last byte."""
        while going():
            intent = self.stories.plan(Kind.PACKED, shapes.BULK, PACKED_BYTES)
            self.client.accept(intent)
            counter.await_report(self.starts, f"{intent.tag} {counter.WRITTEN}")
            time.sleep(0.001 * 2 ** random.uniform(0, 9))
            self.load.record.add("fault", name="kill a worker as it packs and stores a result")
            self.worker.kill()
            self.worker.start()
            self._account_for(intent)

    def overflow(self) -> None:
        intent = self.stories.plan(Kind.OVERSIZED, shapes.BULK, 2 * CAP_BYTES, task="capped")
        self.client.accept(intent)
        self._account_for(intent)

    def steal(self, going: Callable[[], bool]) -> None:
        """A copy of the home is taken, and its identity replaced, for as long as the faults last.

        So changes are made in every state of the relay. Earlier thieves go on trying.
        """
        user, intent = self.client.user, self.stories.plan(Kind.SHAPED, shapes.BULK, 1 << 20)
        self.client.finish(intent)

        def download(reader: str, client: Client, allowed: bool = False) -> None:
            with tempfile.TemporaryDirectory(dir=self.load.homes) as out:
                client.call(["fetch", f"{self.name}/{intent.key}", f"--out={out}", f"--wait={client.wait}s"])
                got = [
                    name
                    for name, digest in shapes.listing(Path(out)).items()
                    if digest in intent.due.values()
                ]
                self.load.record.add("download", reader=reader, allowed=allowed, got=got)

        thieves: list[Client] = []
        while not thieves or going():
            thieves.append(thief := self.load.client(user))
            shutil.copytree(
                self.client.home, thief.home, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.sock")
            )
            thief.wait = 4
            download("a copy of the home", replace(thief, wait=self.client.wait), allowed=True)
            until("a new identity", lambda: self.client.call(["rotate-key"])[0] == 0)
            shutil.copy(self.client.home / "identity", self.load.site.folder / "users" / user)
            with ThreadPoolExecutor() as pool:
                list(pool.map(partial(download, "a replaced identity"), thieves))
                with self.worker.paused():
                    list(pool.map(partial(download, "a replaced identity, from the mirrors"), thieves))
        download("its successor", self.client, allowed=True)

    def fill_disk(self) -> None:
        """Another program takes the whole disk under a queue, and later gives it back."""
        self._administer("pause")
        queue = [self.stories.plan(Kind.CRAMPED, shapes.BULK, CRAMPED_BYTES, "reagent") for _ in range(3)]
        unwanted = self.stories.plan(Kind.WITHDRAWN, shapes.BULK, CRAMPED_BYTES, "reagent")
        for intent in [*queue, unwanted]:
            self.client.accept(intent)
        self.load.record.add("fault", name="fill a worker's disk")
        with filled(self.worker.folder.parent, leaving=CRAMPED_BYTES // 2):
            self._administer("resume")
            time.sleep(3)  # For a start that should not be made.
            waiting = _first(partial(self._waiting_for, queue[0]))
            with filled(self.worker.folder.parent, leaving=0):
                cancelled = self.client.ask("cancel", unwanted) or {}
            self.load.record.add("full disk", waiting=waiting, cancel=cancelled.get("state"))
        for intent in queue:
            self.client.collect(intent)

    def outgrow_disk(self) -> None:
        """A task writes more than the disk has room for. Nobody makes room, and its user cancels it."""
        intent = self.stories.plan(Kind.SPRAWLING, shapes.BULK, SPRAWLING_BYTES)

        def end_or_reason() -> str | None:
            job = replace(self.client, wait=2).send("run", intent) or {}
            is_held_up = job.get("state") == "running" and "room" in (job["waiting"] or "")
            return job["state"] if is_held_up or job.get("state") in ENDED else None

        self.load.record.add("fault", name="a task fills its worker's disk")
        with filled(self.worker.folder.parent, leaving=SPRAWLING_BYTES * 2 // 3):
            told = _first(end_or_reason)
            cancelled = self.client.ask("cancel", intent) or {}
            self.load.record.add("full disk", waiting=told, cancel=cancelled.get("state"))

    def _administer(self, verb: str) -> None:
        until(f"`worker {verb}`", partial(succeeds, "worker", verb, "--dir", self.worker.folder))

    def _waiting_for(self, intent: Intent) -> str | None:
        jobs = self.client.call(["status", f"{self.name}/{intent.key}"])[1]
        return next((job["waiting"] for job in jobs if job.get("waiting")), None)

    def _account_for(self, intent: Intent) -> None:
        """Records what arrives, and what the worker's owner can still copy out."""
        job = self.client.finish(intent)
        self.client.collect(intent)
        with tempfile.TemporaryDirectory(dir=self.load.homes) as out:
            if job["state"] != "succeeded":
                self.client.call(
                    ["worker", "kept", job["job"], f"--dir={self.worker.folder}", f"--out={out}"]
                )
            self.load.record.add("kept", tag=intent.tag, sha256=list(shapes.listing(Path(out)).values()))


def _first(ask: Callable[[], str | None]) -> str | None:
    """The first answer that `ask` gets, or None if it never gets one."""
    answers: list[str | None] = [None]

    def is_answered() -> bool:
        answers.append(ask())
        return bool(answers[-1])

    with suppress(CommandFailed):
        until("an answer", is_answered)
    return answers[-1]

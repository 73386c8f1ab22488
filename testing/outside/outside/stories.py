"""What users do: each story is a few commands about one job, or one sheet."""

import hashlib
import json
import random
import secrets
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from . import package, shapes
from .client import Client, input_of
from .hands_off import FILE
from .record import ENDED, Intent, Kind
from .site import sealrun

# Every tag, and so every key, parameter and result, holds this. The relay must never see it.
MARK = "reagent"
DOWNLOAD_SECONDS = 15


@dataclass
class Stories:
    """`desk` is the user's lasting home, and `laptop` a newer one with the same identity."""

    desk: Client
    laptop: Client
    sheets: Path
    largest_result: int

    def singles(self) -> list[Callable[[], object]]:
        return [
            self.slow,
            self.raced,
            self.failing,
            self.cancelled,
            self.cancelled_first,
            self.short_lived,
            self.medium_result,
            self.large_result,
            self.large_input,
            self.conflicting,
            self.invalid,
            self.abandoned,
            *(partial(self.shaped, shape) for shape in shapes.SHAPES),
            *([self.python] if package.INSTALLED else []),
        ]

    def sheet(self, rows: int) -> None:
        """A sheet for up to three workers. Some are killed and resumed, and some repeated elsewhere."""
        name, keyed = new_tag(), random.random() < 0.8
        workers = random.choices(list(self.desk.site.workers), k=3)
        kind = Kind.SHEET if keyed else Kind.KEYLESS
        tags = [f"{name}-{row}" for row in range(rows)]
        user = self.desk.user
        intents = [
            Intent(t, kind, user, random.choice(workers), t if keyed else None, sheet=name) for t in tags
        ]
        for intent in random.sample(intents, rows // 5):
            intent.params["bytes"] = medium()
        path = self.write(name, intents)
        if random.random() < 0.3:
            self.desk.batch(path, intents, kill_after=soon())
        (self.laptop if keyed and random.random() < 0.2 else self.desk).batch(path, intents)

    def sweep(self, name: str, kind: Kind, worker: str, task: str, rows: int) -> None:
        """A keyed sheet for one worker, sent by one command."""
        intents = self.rows(name, kind, worker, task, rows)
        self.desk.batch(self.write(name, intents), intents)

    def rows(self, name: str, kind: Kind, worker: str, task: str, count: int) -> list[Intent]:
        tags = [f"{name}-{row}" for row in range(count)]
        intents = [Intent(tag, kind, self.desk.user, worker, tag, task, sheet=name) for tag in tags]
        for intent in intents if kind == Kind.MEDIUM_RESULT else []:
            intent.params["bytes"] = medium()
        return intents

    def slow(self) -> None:
        intent = self._intend(Kind.SLOW, seconds="2")
        if self.desk.send("submit", intent):
            self.laptop.fetch(intent)

    def python(self) -> None:
        package.run(self.desk, self._intend(Kind.PYTHON))

    def raced(self) -> None:
        intent = self._intend(Kind.RACED)
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda client: client.send("run", intent), [self.desk, self.desk, self.laptop]))

    def failing(self) -> None:
        intent = self._intend(Kind.FAILING, exit="3")
        self.desk.send("run", intent, kill_after=soon())
        self.desk.send("run", intent)

    def cancelled(self) -> None:
        intent = self._intend(Kind.CANCELLED, seconds=random.choice("01"))
        with ThreadPoolExecutor() as pool:
            sent = pool.submit(self.desk.send, "run", intent)
            time.sleep(soon())
            random.choice([self.desk, self.laptop]).ask("cancel", intent)
            sent.result()

    def cancelled_first(self) -> None:
        intent = self._intend(Kind.CANCELLED_FIRST)
        if (job := self.desk.ask("cancel", intent)) and job["state"] in ENDED:
            self.laptop.send("run", intent)

    def short_lived(self) -> None:
        self.desk.send("run", self._intend(Kind.SHORT_LIVED), "--ttl=1s")

    def medium_result(self) -> None:
        intent = self._intend(Kind.MEDIUM_RESULT, bytes=medium())
        self.desk.fetch(intent, kill_after=random.choice([None, soon()]), submit=True)

    def large_result(self) -> None:
        intent = self._intend(Kind.LARGE_RESULT, bytes=str(random.randrange(90 << 10, self.largest_result)))
        early = random.random() < 0.5
        if early or self.desk.send("run", intent):
            self.desk.fetch(intent, kill_after=soon(), submit=early)

    def downloads(self, going: Callable[[], bool]) -> None:
        """Saves a result of many chunks as it is made, then again and again, so faults strike downloads."""
        size = random.randrange(3 * self.largest_result, 6 * self.largest_result)
        intent, began = self._intend(Kind.LARGE_RESULT, bytes=str(size)), time.monotonic()
        self.desk.fetch(intent, submit=True)
        while going() and time.monotonic() - began < DOWNLOAD_SECONDS:
            time.sleep(0.2)
            self.laptop.fetch(intent, kill_after=random.choice([None, soon()]))

    def large_input(self) -> None:
        intent = self._intent(Kind.LARGE_INPUT)
        intent.task, intent.input_sha256 = "with-input", hashlib.sha256(input_of(intent.tag)).hexdigest()
        self.desk.record.intend(intent)
        self.desk.send("submit", intent, kill_after=soon())
        random.choice([self.desk, self.laptop]).send("run", intent)

    def left(self, worker: str | None = None) -> bool:
        """Returns whether it went to the mirrors, as it does if its worker is off just then."""
        intent = self._intent(Kind.LEFT)
        intent.worker, intent.task = (
            worker or intent.worker,
            random.choice(["effect", "needs-key", "with-input"]),
        )
        if intent.task == "with-input":
            intent.input_sha256 = hashlib.sha256(input_of(intent.tag)).hexdigest()
        self.desk.record.intend(intent)
        return self.desk.leave(intent)

    def pipeline(self) -> None:
        """Two jobs are submitted at once, for any two workers. The second reads a file of the first."""
        kind, params = random.choice(
            [
                (Kind.MEDIUM_RESULT, {"bytes": medium()}),
                (Kind.LARGE_RESULT, {"bytes": str(random.randrange(100 << 10, self.largest_result))}),
                (Kind.FAILING, {"bytes": medium(), "exit": "3"}),
                (Kind.CANCELLED, {"bytes": medium()}),
            ]
        )
        source = self._intend(kind, seconds=random.choice("012"), **params)
        if not (self.desk.send("submit", source) or {}).get("receipt_digest"):
            return
        url = f"sealrun://{source.worker}/{source.tag}/{FILE if random.random() < 0.9 else 'absent'}"
        step = replace(self._intent(Kind.STEP), task="with-input", source=url)
        self.desk.record.intend(step)
        self.desk.send("submit", step)
        if kind == Kind.CANCELLED:
            self.desk.ask("cancel", source)

    def conflicting(self) -> None:
        first = self._intend(Kind.SLOW)
        if (job := self.desk.send("submit", first)) and job["receipt_digest"]:
            second = replace(first, tag=new_tag(), kind=Kind.CONFLICTING)
            self.desk.record.intend(second)
            self.laptop.send("run", second)

    def invalid(self) -> None:
        good = self._intent(Kind.INVALID)
        intent = random.choice(
            [
                replace(good, task="no-such-task"),
                replace(good, task="not-granted"),
                replace(good, task="needs-key", key=None),
                replace(good, params={"seconds": "61"}),
                replace(good, params={"extra": "1"}),
            ]
        )
        self.desk.record.intend(intent)
        self.desk.send("run", intent)

    def shaped(self, shape: str) -> None:
        kind = Kind.INCOMPLETE if shape == shapes.INCOMPLETE else Kind.SHAPED
        size = random.choice([3000, random.randrange(90 << 10, self.largest_result)])
        intent = self.plan(kind, shape, size, random.choice(["produce", "reagent"]))
        self.desk.collect(intent, kill_after=random.choice([None, soon()]))

    def plan(self, kind: Kind, shape: str, size: int, task: str = "produce", **params: str) -> Intent:
        intent = replace(self._intent(kind), task=task, params={"shape": shape, "bytes": str(size), **params})
        intent.due = shapes.due(intent.tag, shape, size)
        self.desk.record.intend(intent)
        return intent

    def abandoned(self) -> bool:
        """Two requests are made with no relay in reach. One is then sent, and the other only asked about."""
        client = replace(self.desk, home=self.desk.home.with_name(new_tag()))
        given_up = replace(self._intent(Kind.ABANDONED), task="needs-key")
        wanted = replace(self._intent(Kind.RESUMED), task="needs-key", worker=given_up.worker)
        if not client.add(wanted.worker):
            return False
        with socket.socket() as closed:
            closed.bind(("127.0.0.1", 0))
            sealrun("init", f"--relay=ws://127.0.0.1:{closed.getsockname()[1]}", home=client.home)
            client.wait = 1
            for intent in (given_up, wanted):
                client.record.intend(intent)
                client.send("submit", intent)
        sealrun("init", *client.site.link, home=client.home)
        client.wait = self.desk.wait
        name = f"{given_up.worker}/{given_up.key}"
        questions = [[verb, name] for verb in ("status", "logs", "proof")]
        questions += [["jobs"], ["workers"], ["doctor"], ["tasks", given_up.worker]]
        for question in random.sample(questions, len(questions)):
            client.call(question)
        client.ask("wait", wanted)
        return True

    def revoked(self, worker: str) -> None:
        intent = replace(self._intent(Kind.REVOKED), worker=worker)
        self.desk.record.intend(intent)
        self.desk.send("run", intent)

    def write(self, name: str, intents: list[Intent]) -> Path:
        lines = (
            {"worker": i.worker, "task": i.task, "key": i.key, "params": {"tag": i.tag, **i.params}}
            for i in intents
        )
        path = self.sheets / name
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))
        for intent in intents:
            self.desk.record.intend(intent)
        return path

    def _intend(self, kind: Kind, **params: str) -> Intent:
        intent = replace(self._intent(kind), params=params)
        self.desk.record.intend(intent)
        return intent

    def _intent(self, kind: Kind) -> Intent:
        tag = new_tag()
        return Intent(tag, kind, self.desk.user, random.choice(list(self.desk.site.workers)), tag)


def new_tag() -> str:
    return MARK + secrets.token_hex(6)


def medium() -> str:
    """From 1 to 64 KiB: a result that travels ahead of its commit."""
    return str(int(1024 * 2 ** random.uniform(0, 6)))


def soon() -> float:
    """From 5 ms to 1.3 s, evenly on a log scale, so that kills land in every phase at any latency."""
    return float(0.005 * 2 ** random.uniform(0, 8))

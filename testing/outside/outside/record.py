"""The record: what was meant, written before it is sent, and all that the commands then said."""

import gzip
import json
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from enum import StrEnum
from pathlib import Path
from typing import Any

Json = dict[str, Any]

ENDED = {"succeeded", "failed", "cancelled", "interrupted"}
OPEN = {"pending", "accepted", "running"}
JOB_FIELDS = ["job", "state", "started", "exit_code", "stdout", "outcome_digest", "receipt_digest"]
RARE_FIELDS = ["note", "reason", "conflicts_with", "contradiction", "expired", "lost", "left_until"]


class Kind(StrEnum):
    """Why a job was sent, which decides how it may end."""

    SHEET = "sheet"
    KEYLESS = "keyless"
    GUARDED = "guarded"
    BACKLOG = "backlog"
    SLOW = "slow"
    PYTHON = "python"
    RACED = "raced"
    FAILING = "failing"
    CANCELLED = "cancelled"
    CANCELLED_FIRST = "cancelled-first"
    SHORT_LIVED = "short-lived"
    LARGE_RESULT = "large-result"
    LARGE_INPUT = "large-input"
    CONFLICTING = "conflicting"
    INVALID = "invalid"
    BEFORE_REVOCATION = "before-revocation"
    PRIVATE = "private"
    REVOKED = "revoked"
    FORGED = "forged"
    CONTROL = "control"
    SHAPED = "shaped"
    INCOMPLETE = "incomplete"
    OVERSIZED = "oversized"
    PACKED = "packed"
    CRAMPED = "cramped"
    SPRAWLING = "sprawling"
    WITHDRAWN = "withdrawn"
    QUEUED = "queued"
    ABANDONED = "abandoned"
    RESUMED = "resumed"
    MEDIUM_RESULT = "medium-result"
    STRANDED = "stranded"
    OUTLIVING = "outliving"
    CALLED_OFF = "called-off"
    TIMED_OUT = "timed-out"
    LEFT = "left"
    STEP = "step"


@dataclass(slots=True)
class Intent:
    """One piece of work that a user wants done at most once. The task reports its tag to the counter."""

    tag: str
    kind: Kind
    user: str
    worker: str
    key: str | None
    task: str = "effect"
    params: dict[str, str] = field(default_factory=dict)
    input_sha256: str | None = None
    sheet: str | None = None
    forgery: str | None = None
    due: dict[str, str] = field(default_factory=dict)  # The files that a `produce` task writes.
    source: str | None = None  # Its input, as sealrun://WORKER/TAG/PATH.


class Record:
    """An append-only file of JSON lines, shared by threads.

    Each line is one appending write, which the kernel keeps whole. A lock here would queue the load's
    hundreds of threads, and the faults behind them.
    """

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._file = (folder / f"{time.time_ns()}.jsonl").open("ab", buffering=0)

    def add(self, event: str, **fields: object) -> None:
        line = json.dumps({"event": event, "at": round(time.time(), 2), **fields}, separators=(",", ":"))
        self._file.write(line.encode() + b"\n")

    @contextmanager
    def span(self, event: str, **fields: object) -> Iterator[None]:
        began = time.time()
        yield
        self.add(event, began=began, **fields)

    def intend(self, intent: Intent) -> None:
        self.add("intent", **{name: getattr(intent, name) for name in Intent.__dataclass_fields__})

    def saw(self, tag: str, job: Json, **context: object) -> None:
        rare = {name: job[name] for name in RARE_FIELDS if job.get(name)}
        self.add("saw", tag=tag, **{name: job[name] for name in JOB_FIELDS}, **rare, **context)


def intent_of(event: Json) -> Intent:
    fields = {name: event[name] for name in Intent.__dataclass_fields__}
    return Intent(**{**fields, "kind": Kind(event["kind"])})


def events(folders: Iterable[Path]) -> Iterator[Json]:
    for folder in folders:
        for path in sorted(folder.glob("*.jsonl*")):
            yield from map(json.loads, lines(path))


def lines(path: Path) -> Iterator[str]:
    """Whole lines of a plain or gzipped file. A writer that was killed may have left half of one."""
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
        yield from (line for line in file if line.endswith("\n"))

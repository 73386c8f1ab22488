"""The values that go in and come out."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, fields
from datetime import datetime, timedelta
from os import PathLike
from typing import Any, Literal, NamedTuple

from . import _errors

State = Literal[
    "pending",
    "accepted",
    "running",
    "succeeded",
    "failed",
    "cancelled",
    "interrupted",
    "refused",
    "unknown",
    "conflict",
]
Priority = Literal["low", "normal", "urgent"]
Params = Mapping[str, str | int | float | bool | PathLike[str] | Sequence[str | PathLike[str]]]
Seconds = float | timedelta

_ERRORS: dict[str, type[_errors.JobError]] = {
    "failed": _errors.Failed,
    "cancelled": _errors.Cancelled,
    "interrupted": _errors.Interrupted,
    "refused": _errors.Refused,
    "unknown": _errors.Unknown,
    "conflict": _errors.Conflict,
}


@dataclass(frozen=True, slots=True)
class Spec:
    """One job of a batch. The fields are the arguments of `Client.submit`."""

    worker: str
    task: str
    params: Params = field(default_factory=dict)
    key: str | None = None
    ttl: Seconds | None = None
    again: bool = False
    readers: list[str] | None = None
    leave: bool = False
    replace: bool | Job | str = False
    priority: Priority = "normal"


@dataclass(frozen=True, slots=True)
class Source:
    """A file of another job's result, as an input."""

    param: str
    worker_address: str
    job: str
    path: str
    outcome_digest: str | None
    """Of the outcome that it came from, once the job has ended after starting with it."""


@dataclass(frozen=True, slots=True)
class Job:
    """What was known of a job at one moment. The fields are those of `sealrun status --json`."""

    job: str
    request: str
    """The ID that was asked about. It differs from `job` when a key led to an earlier job."""
    key: str | None
    state: State
    started: bool | None
    """`None` where it may have started."""
    exit_code: int | None
    stdout: str | None = field(repr=False)
    """Where it is UTF-8 of at most 64 KiB. `logs` and `fetch` give any output."""
    stderr: str | None = field(repr=False)
    value: Any = field(hash=False, repr=False)
    """What its task's Python function returned, with marks in place of bytes and arrays."""
    outcome_digest: str | None = field(repr=False)
    receipt_digest: str | None = field(repr=False)
    definition: str | None = field(repr=False)
    """The digest of the task's definition that it was started under."""
    ran_on: str | None
    """The member that ran it, if it was sent to a pool."""
    key_scope: Literal["user", "worker"] | None
    expired: bool
    deleted: bool
    lost: bool
    worker: str
    worker_address: str = field(repr=False)
    user: str | None = field(repr=False)
    task: str | None
    params: dict[str, str] = field(hash=False)
    priority: Priority | None
    sources: list[Source] = field(hash=False, repr=False)
    """The parameters that are other jobs' files."""
    note: str | None
    reason: str | None
    conflicts_with: str | None
    held_by: str | None
    claimed_by: str | None
    other_worker: str | None
    replaces: str | None
    replaced_by: str | None
    """The job that has its key now, or may yet take it, as far as this home knows."""
    may_be_replaced: bool
    """It never started, but its worker has not just confirmed that no other job has its key."""
    queue_place: int | None
    waiting: str | None
    suspended: bool
    """It came from an identity that has been replaced, and waits for `release`."""
    written_bytes: int | None
    delivered_bytes: int | None
    """How much of what a running task has written is on the mirrors, if that is large. A hint."""
    cancel_requested: bool
    result_bytes: int | None
    files: list[str] = field(hash=False)
    listed: bool
    """Whether `files`, `stdout` and `stderr` are filled in."""
    contradiction: bool
    submitted_at: datetime | None
    may_start_until: datetime | None
    left_until: datetime | None
    """For a pending request that waits on the worker's mirrors. That is no receipt."""
    cancel_left: bool
    started_at: datetime | None
    """With `exited_at`, when its task ran, by the worker's own clock. Its outcome says so."""
    exited_at: datetime | None
    cpu_seconds: float | None
    """With `peak_memory_bytes`, what its processes used. Its outcome says so."""
    peak_memory_bytes: int | None
    ended_at: datetime | None
    last_seen: datetime | None
    expires_at: datetime | None

    @property
    def over(self) -> bool:
        """Whether the worker has signed its last word."""
        return self.state not in ("pending", "accepted", "running")

    @property
    def never_will(self) -> bool:
        """Whether it never started, and no user can start its key on that worker.

        It is false if this home also gave the key to `other_worker`, or to the job `replaced_by`,
        and while it `may_be_replaced`.
        Only this makes it safe to go to another worker.
        """
        is_for_all = self.key is None or self.key_scope == "worker"
        has_outcome = self.outcome_digest is not None and not self.contradiction
        is_final = has_outcome and not (
            self.other_worker or self.replaced_by or self.may_be_replaced
        )
        return is_final and self.started is False and is_for_all

    def url(self, path: str) -> str:
        """Names a file or folder of its result, for another job's `file` parameter."""
        return f"sealrun://{self.worker_address}/{self.job}/{path}"

    def check(self) -> Job:
        """Returns the job if it succeeded, and otherwise raises the exception for its state."""
        if self.state in _ERRORS:
            raise _ERRORS[self.state](self)
        if not self.over:
            why = f" ({self.waiting})" if self.waiting else ""
            message = f"job {self.job[:12]} is still {self.state}{why}; it may yet run or finish"
            raise _errors.NotYetKnown(message, [self.request], self)
        return self


class LogChunk(NamedTuple):
    """The next bytes of one stream. They may end in the middle of a line or a character."""

    stream: Literal["stdout", "stderr"]
    data: bytes


@dataclass(frozen=True, slots=True)
class Param:
    """A task's parameter."""

    name: str
    type: str
    description: str
    default: str | None
    min: str | None
    max: str | None
    pattern: str | None
    choices: list[str]
    optional: bool = False
    many: bool = False


@dataclass(frozen=True, slots=True)
class Amount:
    """Cores, memory and GPUs."""

    cpus: int
    memory_bytes: int
    gpus: int


@dataclass(frozen=True, slots=True)
class Task:
    """A task that this user may run."""

    name: str
    description: str
    require_key: bool
    params: list[Param]
    readers: list[str] = field(default_factory=list)
    needs: Amount | None = None
    """What each job takes beside its slot."""


@dataclass(frozen=True, slots=True)
class Load:
    """How busy a worker or a pool is, with everybody's jobs."""

    running: int
    queued: int
    slots: int
    used: Amount | None
    """With `resources`, it is given if any task has needs."""
    resources: Amount | None


@dataclass(frozen=True, slots=True)
class SetAside:
    """A pool's member that gets no jobs of a task, since it fails them and others do not."""

    member: str
    task: str


@dataclass(frozen=True, slots=True)
class Worker:
    """A pinned worker, as of its last answer."""

    name: str
    address: str
    allowed: bool
    online: bool
    """Whether it answered during the call that returned this."""
    waiting: str | None
    """What its jobs are waiting for, if that is anything but a slot."""
    last_seen: datetime | None
    clock_offset_ms: int | None
    tasks: list[Task]
    load: Load | None = None
    """If it is online."""
    set_aside: list[SetAside] = field(default_factory=list)
    """If it is a pool, and online."""


@dataclass(frozen=True)
class History:
    """What workers say that they have."""

    jobs: list[Job]
    """Oldest first, without their output."""
    silent: list[str]
    """The workers that did not answer, and whose jobs are missing."""


@dataclass(frozen=True)
class Repair:
    """What `repair` has done."""

    lost_bytes: int
    """Of the home's list of jobs, which could not be read."""
    found_jobs: int
    """How many jobs the home had lacked, and now has from its workers."""
    unreached: list[str]
    """The workers that did not list their jobs."""


_JOB_FIELDS = [each.name for each in fields(Job)]
_JOB_TIMES = [each.name for each in fields(Job) if each.type == "datetime | None"]


def parse_job(data: dict[str, Any]) -> Job:
    for name in _JOB_TIMES:
        data[name] = _parse_time(data[name])
    data["sources"] = [Source(**source) for source in data["sources"]]
    return Job(*(data[name] for name in _JOB_FIELDS))


def parse_worker(data: dict[str, Any]) -> Worker:
    for task in data["tasks"]:
        task["params"] = [_parse_param(param) for param in task["params"]]
        task["needs"] = _parse_amount(task["needs"])
    data["tasks"] = [Task(**task) for task in data["tasks"]]
    data["last_seen"] = _parse_time(data["last_seen"])
    if load := data["load"]:
        amounts = {name: _parse_amount(load[name]) for name in ("used", "resources")}
        data["load"] = Load(**load | amounts)
    data["set_aside"] = [SetAside(**each) for each in data["set_aside"]]
    return Worker(**data)


def _parse_amount(data: dict[str, int] | None) -> Amount | None:
    return None if data is None else Amount(**data)


def _parse_param(data: dict[str, Any]) -> Param:
    return Param(**{**data, "optional": bool(data.get("optional")), "many": bool(data.get("many"))})


def _parse_time(text: str | None) -> datetime | None:
    return None if text is None else datetime.fromisoformat(text.replace("Z", "+00:00"))

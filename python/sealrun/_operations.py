"""Every operation, defined once. The blocking and the asyncio client differ only in waiting."""

from __future__ import annotations

import json
import os
import warnings
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from datetime import timedelta
from enum import Enum
from numbers import Integral, Real
from pathlib import Path
from typing import Any, Generic, TypeVar

from . import _native
from ._errors import Error, NotYetKnown, PartlySent, ResultWarning, translated
from ._types import (
    History,
    Job,
    LogChunk,
    Params,
    Priority,
    Repair,
    Seconds,
    Spec,
    Worker,
    parse_job,
    parse_worker,
)

T = TypeVar("T")
Folder = str | os.PathLike[str]
Reference = Job | str


@dataclass
class One(Generic[T]):
    """A call under way, and how to read its JSON."""

    call: _native.Call
    read: Callable[[Any], T]

    def finish(self, items: list[Any]) -> T:
        return self.read(json.loads(items[0]))


@dataclass
class Many(Generic[T]):
    """A feed under way, and how to read each item."""

    feed: _native.Feed
    read: Callable[[Any], T]


def verify(proof: Mapping[str, Any] | str, folder: Folder | None = None) -> Job:
    """Checks a proof, and the job's files in `folder`, with no home and no network.

    Compare the result's `worker_address` with the worker that you mean.
    """
    text = proof if isinstance(proof, str) else json.dumps(dict(proof))
    with translated():
        return parse_job(json.loads(_native.verify(text, folder)))


def repair(home: Folder | None = None) -> Repair:
    """Keeps what is readable of a home's list of jobs, and adds those that workers still keep."""
    with translated():
        lost_bytes, refill = json.loads(_native.repair(home))
    return Repair(lost_bytes, **refill)


class BaseClient:
    """What both clients have without waiting."""

    def __init__(self, home: Folder | None = None) -> None:
        """Opens the home that `sealrun init` or `sealrun join` made: `$SEALRUN_HOME` by default."""
        with translated():
            self._native = _native.Client(home)
            self.address: str = self._native.address()

    def close(self) -> None:
        """Saves what is unsaved. Jobs are left alone, and `resume` takes them up again."""
        with translated():
            self._native.close()


def submit(
    self: BaseClient,
    worker: str,
    task: str,
    params: Params | None = None,
    *,
    key: str | None = None,
    ttl: Seconds | None = None,
    again: bool = False,
    readers: list[str] | None = None,
    leave: bool = False,
    replace: bool | Reference = False,
    priority: Priority = "normal",
    timeout: Seconds | None = None,
) -> One[Job]:
    """Saves and sends a request, and returns once the worker has accepted it.

    The value of a `file` parameter is a local path, and the file or folder is sent along.
    One with `many` takes a list of them.
    It may also be another job's, as "sealrun://WORKER/KEY/PATH" or from `Job.url`.
    Repeating a `key` leads to the same job. Without one, a repeat raises `AlreadyOpen` until a call
    has returned the first job's end. A needed key that another worker was given raises
    `OtherWorker`. `again` says that a second run is meant. The worker may accept it for `ttl`.
    `replace=True` gives the key to this job if its first never started, or is no reagent and did
    not succeed. A repeat leads to the same replacement; to replace that too, give it or its ID.
    `readers` names the users and `@groups` who may also read it, in place of the task's.
    `priority` orders your own jobs. An urgent one passes other people's if the fleet allows it.
    With `leave`, a request for a worker that is off is left on its mirrors, for 7 days by default.
    The job is then returned as "pending", with `left_until`, or `LeftQuota` is raised.
    Raises `Refused`, `Conflict` or `Unknown`, or `NotYetKnown` after `timeout`.
    """

    def read(data: Any) -> Job:
        job = parse_job(data)
        if leave and job.left_until and not job.cancel_requested:
            return job
        return job.check() if job.state in ("pending", "refused", "conflict", "unknown") else job

    spec = _spec(
        Spec(worker, task, params or {}, key, ttl, again, readers, leave, replace, priority)
    )
    return One(self._native.submit(spec, False, None, _duration(timeout)), read)


def run(
    self: BaseClient,
    worker: str,
    task: str,
    params: Params | None = None,
    *,
    key: str | None = None,
    ttl: Seconds | None = None,
    again: bool = False,
    readers: list[str] | None = None,
    leave: bool = False,
    replace: bool | Reference = False,
    priority: Priority = "normal",
    timeout: Seconds | None = None,
    check: bool = True,
    out: Folder | None = None,
) -> One[Job]:
    """`submit`, then `wait`."""
    spec = _spec(
        Spec(worker, task, params or {}, key, ttl, again, readers, leave, replace, priority)
    )
    call = self._native.submit(spec, True, _whole(out), _duration(timeout))
    return One(call, _ended(self, check))


def submit_many(
    self: BaseClient, specs: Iterable[Spec], *, timeout: Seconds | None = None
) -> One[list[str]]:
    """Saves all the requests or none, and returns their IDs, in order, once each is answered.

    One with `leave` may be left instead, as for `submit`.
    A refusal raises nothing here: it shows in `as_completed`, where `Job.request` is the ID.
    After `timeout`, raises `NotYetKnown` with the IDs of those that are saved.
    A request that takes files from another is saved only once that has its receipt. If it cannot
    be, `PartlySent` is raised.
    """
    call = self._native.submit_many([_spec(s) for s in specs], _duration(timeout))
    return One(call, lambda data: _all_sent(data, "some have no receipt"))


def batch(
    self: BaseClient,
    specs: Iterable[Spec],
    *,
    again: bool = False,
    resume: bool = False,
    retry_failed: bool = False,
    timeout: Seconds | None = None,
) -> One[list[str]]:
    """Runs the specs as a sample sheet, and returns their IDs, in order, once all are over.

    Unlike with `submit_many`, the same call gives the same jobs, with keys or without, even from
    another machine. If the list has changed, or shares a spec without a key with another, it raises
    an `Error` with the code "bad_sheet". Then `resume` keeps the earlier jobs, and `again` runs
    every spec without a key anew. If any has `leave`, it returns when `submit_many` would.
    `retry_failed` gives one new job to each spec whose newest has failed, or was interrupted or
    cancelled, and to the steps that depend on it. It repeats no reagent.
    """

    def read(data: Any) -> list[str]:
        if isinstance(data, str):
            error = Error(f"no job was sent: {data}")
            error.code = "bad_sheet"
            raise error
        return _all_sent(data, "some jobs are not known to be over")

    rows = [_spec(s) for s in specs]
    call = self._native.batch(rows, again, resume, retry_failed, _duration(timeout))
    return One(call, read)


def _all_sent(data: tuple[list[str], bool, str | None], lack: str) -> list[str]:
    ids, is_late, unsaved = data
    if is_late:
        raise NotYetKnown(unsaved or f"the requests are saved, but {lack}", ids)
    if unsaved:
        raise PartlySent(unsaved, ids)
    return ids


def attach(self: BaseClient, job: Reference) -> One[Job]:
    """Finds a job by its ID, a unique prefix or "WORKER/KEY", and asks the worker how it is.

    If the worker does not answer within a few seconds, gives what is saved. It sends no request.
    """
    return One(self._native.status(_reference(job)), lambda data: _described(parse_job(data)))


def wait(
    self: BaseClient,
    job: Reference,
    *,
    timeout: Seconds | None = None,
    check: bool = True,
    out: Folder | None = None,
) -> One[Job]:
    """Sends the job if it is pending, and waits for its end.

    With `check`, any end but success raises its `JobError`.
    After `timeout`, raises `NotYetKnown` and leaves the job alone. So does Ctrl-C.
    With `out`, it also saves the result there as `fetch` does, and pulls a large one while the task
    is still writing it. `timeout` does not cut that saving short.
    """

    def read(data: Any) -> Job:
        if data is None:
            raise NotYetKnown("no worker has answered about the job yet", [_reference(job)])
        return _ended(self, check)(data)

    return One(self._native.wait(_reference(job), _whole(out), _duration(timeout)), read)


def as_completed(
    self: BaseClient, jobs: Iterable[Reference], *, timeout: Seconds | None = None
) -> Many[Job]:
    """Gives each job once, as it ends, whatever its state: see `Job.check`.

    After `timeout`, raises `NotYetKnown` with the IDs of the rest.
    """

    def read(item: str) -> Job:
        data = json.loads(item)
        if rest := data.get("remaining"):
            raise NotYetKnown(f"{len(rest)} jobs are not known to be over", rest)
        return _handed_over(self, parse_job(data))

    return Many(self._native.endings(_references(jobs, "wait"), _duration(timeout)), read)


def cancel(
    self: BaseClient,
    job: Reference,
    *,
    leave: bool = False,
    abandon: bool = False,
    timeout: Seconds | None = None,
) -> One[Job]:
    """Cancels a job and returns its outcome, which says whether it had started or even finished.

    Cancelling "WORKER/KEY" before any request has that key makes sure that none ever runs.
    After `timeout`, raises `NotYetKnown`; the cancel is saved, and is sent when it can be.
    With `leave`, or for a job that was left, it is raised once the mirrors of a worker that is off
    have the cancel: see `Job.cancel_left`. That promises nothing until the worker has answered.
    With `abandon`, a pool does not wait for a silent member. The job then ends as "interrupted",
    and may still be running.
    """

    def read(data: Any) -> Job:
        found = _described(parse_job(data))
        return found if found.over else found.check()

    if abandon:
        call = self._native.cancel_many([_reference(job)], False, True, leave, _duration(timeout))
        return One(call, lambda data: read(data[0]))
    return One(self._native.cancel(_reference(job), leave, _duration(timeout)), read)


def cancel_many(
    self: BaseClient,
    jobs: Iterable[Reference],
    *,
    queued: bool = False,
    abandon: bool = False,
    leave: bool = False,
    timeout: Seconds | None = None,
) -> One[list[Job]]:
    """Cancels jobs at once on each worker, so that none starts in the place of another.

    Returns them in order. With `queued`, those that have started are spared, and may be "running".
    `abandon` is as for `cancel`.
    Raises `NotYetKnown` as `cancel` does, with the IDs of those that have no answer.
    """

    def read(data: list[Any]) -> list[Job]:
        found = [parse_job(job) for job in data]
        if rest := [job for job in found if job.cancel_requested and not job.over]:
            where = "left on the mirrors" if all(job.cancel_left for job in rest) else "saved"
            message = f"{len(rest)} cancels are {where}, but have no answer yet"
            raise NotYetKnown(message, [job.request for job in rest])
        return found

    references = _references(jobs, "cancel")
    call = self._native.cancel_many(references, queued, abandon, leave, _duration(timeout))
    return One(call, read)


def logs(
    self: BaseClient, job: Reference, *, follow: bool = False, tail: int | None = None
) -> Many[LogChunk]:
    """Gives the job's output so far or, with `follow`, as it comes until the job is over.

    With `tail`, it begins with that many lines from the end of each stream.
    """
    return Many(self._native.logs(_reference(job), follow, tail), LogChunk._make)


def fetch(
    self: BaseClient, job: Reference, folder: Folder, *, only: str | Iterable[str] | None = None
) -> One[list[Path]]:
    """Saves a finished job's verified files in `folder`, and returns their paths.

    Output that is not empty is saved beside them, as `stdout` and `stderr`. Calling it again
    resumes. Raises `NotYetKnown` if the job is not over. A name that Windows or macOS cannot hold
    is changed, with a `ResultWarning`.

    With `only`, it saves just the files or folders that match one of these patterns, such as
    `"qc/*.html"`, and that does not collect the result. Each pattern must match something.
    """
    # The script may change its working folder during the call.
    whole = Path(folder).absolute()

    def read(data: tuple[list[list[int]], list[tuple[list[int], str]]]) -> list[Path]:
        names, renamed = data
        if changes := [
            f"{bytes(old).decode(errors='replace')!r} as {new!r}" for old, new in renamed
        ]:
            message = f"this system cannot hold some names, so it saved {', '.join(changes)}"
            warnings.warn(message, ResultWarning, stacklevel=2)
        base = folder if os.path.abspath(folder) == os.path.abspath(whole) else whole
        paths = (Path(base, os.fsdecode(bytes(name))) for name in names)
        return [path for path in paths if not path.is_dir()]

    patterns = None if only is None else [only] if isinstance(only, str) else list(only)
    return One(self._native.fetch(_reference(job), whole, patterns), read)


def release(self: BaseClient, job: Reference) -> One[Job]:
    """Lets a job start that was suspended when this user's lost identity was replaced."""
    return One(self._native.release(_reference(job)), parse_job)


def delete(self: BaseClient, job: Reference) -> One[Job]:
    """Gives up an ended job's result, on the worker and its mirrors. Its key stays spent."""
    return One(self._native.delete(_reference(job)), parse_job)


def delete_many(self: BaseClient, jobs: Iterable[Reference]) -> One[list[Job]]:
    """Like `delete`, but gives up none of the results unless all the jobs are over."""
    call = self._native.delete_many(_references(jobs, "delete"))
    return One(call, lambda found: [parse_job(job) for job in found])


def proof(self: BaseClient, job: Reference) -> One[dict[str, Any]]:
    """The signed request, receipt and outcome, ready for `json.dump` and `sealrun.verify`.

    Its "outcome" is None unless the job is known to be over. Raises `Unreachable` if the job was
    sent from elsewhere, and the worker does not answer with the request.
    """
    return One(self._native.proof(_reference(job)), dict)


def resume(self: BaseClient) -> One[list[str]]:
    """Starts sending and following every open job in the outbox, and returns their IDs."""
    return One(self._native.resume(), list)


def jobs(self: BaseClient, limit: int = 100) -> One[list[Job]]:
    """What is saved about the newest `limit` jobs and all open ones, oldest first."""
    return One(self._native.jobs(limit), lambda found: [parse_job(job) for job in found])


def history(
    self: BaseClient,
    worker: str | None = None,
    *,
    limit: int = 100,
    open: bool = False,
    shared: bool = False,
) -> One[History]:
    """Asks a worker, or else all of them, for your newest `limit` jobs from any machine.

    `open` leaves out those that are over, and `shared` lists colleagues' jobs in place of yours.
    """
    call = self._native.history(worker, limit, open, shared)
    return One(call, lambda found: History([parse_job(job) for job in found[0]], found[1]))


def add(self: BaseClient, name: str, address: str) -> One[Worker]:
    """Contacts a worker, pins it and gives it a local name."""
    return One(self._native.add(name, address), parse_worker)


def worker(self: BaseClient, worker: str) -> One[Worker]:
    """Asks a worker for its tasks. If it cannot be reached, gives the saved ones."""
    return One(self._native.worker(worker), parse_worker)


def workers(self: BaseClient) -> One[list[Worker]]:
    """Asks each named worker for its tasks. If one does not answer, gives the saved ones."""
    return One(self._native.workers(), lambda found: [parse_worker(each) for each in found])


def _ended(client: BaseClient, check: bool) -> Callable[[Any], Job]:
    def read(data: Any) -> Job:
        job = _handed_over(client, parse_job(data))
        return job.check() if check or not job.over else job

    return read


def _handed_over(client: BaseClient, job: Job) -> Job:
    """If the job's fields hold a small result whole, the home keeps that, and it is collected."""
    if job.listed and not job.files and None not in (job.stdout, job.stderr):
        client._native.collected(job.job)
    job = _described(job)
    if job.over and job.key is None:
        client._native.seen(job.job)
    return job


def _described(job: Job) -> Job:
    if job.result_bytes is not None and not job.listed and not job.expired:
        message = (
            f"the file names and text of job {job.job[:12]} could not be fetched, so its `files` "
            "is empty though its result is not; `fetch` saves it"
        )
        warnings.warn(message, ResultWarning, stacklevel=2)
    if (job.lost or (job.expired and job.started is not False)) and not job.listed:
        fate = "was lost" if job.lost else "was deleted" if job.deleted else "has expired"
        message = f"the result of job {job.job[:12]} {fate}, so its text and `files` are empty"
        warnings.warn(message, ResultWarning, stacklevel=2)
    # Any other state raises, or is looked into anyway.
    if job.state == "succeeded" and job.note:
        warnings.warn(f"job {job.job[:12]}: {job.note!r}", ResultWarning, stacklevel=2)
    return job


def _spec(
    spec: Spec,
) -> tuple[
    str,
    str,
    dict[str, list[str]],
    str | None,
    timedelta | None,
    bool,
    list[str] | None,
    bool,
    str | None,
    str,
]:
    params = {name: _texts(name, value) for name, value in spec.params.items()}
    # A data frame holds numeric barcodes as numbers, but a float has lost its spelling.
    if isinstance(spec.key, bool) or not isinstance(spec.key, str | Integral | None):
        raise TypeError(f"a key must be text or an integer: {spec.key!r}")
    key = None if spec.key is None else str(spec.key)
    # Either spelling may have been spent, so taking the other could run it again.
    if key is not None and key != _text("key", spec.key):
        raise TypeError(
            f"the key {spec.key!r} prints as {key!r}, which is not its value; give plain text"
        )
    ttl = _duration(spec.ttl)
    old = _replaced(spec.replace)
    return (
        spec.worker,
        spec.task,
        params,
        key,
        ttl,
        spec.again,
        spec.readers,
        spec.leave,
        old,
        spec.priority,
    )


def _replaced(replace: bool | Reference) -> str | None:
    """Empty text stands for the key's first job."""
    if isinstance(replace, bool):
        return "" if replace else None
    return _reference(replace) or None


def _texts(name: str, value: object) -> list[str]:
    if not isinstance(value, list | tuple):
        return [_text(name, value)]
    if not all(isinstance(item, str | os.PathLike) for item in value):
        raise TypeError(f"parameter {name!r} can list only paths and URLs: {value!r}")
    return [_text(name, item) for item in value]


def _text(name: str, value: object) -> str:
    if isinstance(value, Enum) and isinstance(value, Real):
        value = value.value
    # NumPy's bool is no Python bool. Its numbers are `Real`, and print as they were typed.
    kind = type(value)
    if kind is bool or (kind.__module__ == "numpy" and kind.__name__ in ("bool", "bool_")):
        return "true" if value else "false"
    if isinstance(value, os.PathLike):
        return os.fsdecode(value)
    if isinstance(value, str):
        return value
    # Anything else, such as None, would reach the instrument as a word that nobody meant.
    if not isinstance(value, Real):
        raise TypeError(f"parameter {name!r} must be text, a number, a bool or a path: {value!r}")
    # So would an empty cell of a data frame, as "nan".
    if value != value:
        raise ValueError(f"parameter {name!r} is NaN; leave it out, or give a value")
    return str(value)


def _whole(folder: Folder | None) -> Path | None:
    """The script may change its working folder during the call."""
    return None if folder is None else Path(folder).absolute()


def _duration(seconds: Seconds | None) -> timedelta | None:
    if seconds is None or seconds == float("inf"):
        return None
    span = seconds if isinstance(seconds, timedelta) else timedelta(seconds=seconds)
    return max(span, timedelta(0))


def _reference(job: Reference) -> str:
    return job.request if isinstance(job, Job) else job


def _references(jobs: Iterable[Reference], for_one: str) -> list[str]:
    # Text is iterable too, and each of its characters could be the prefix of some other job.
    if isinstance(jobs, str):
        raise TypeError(f"give a list of jobs, or use `{for_one}` for one")
    return [_reference(job) for job in jobs]

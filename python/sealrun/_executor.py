"""A `concurrent.futures.Executor` whose calls are jobs."""

from __future__ import annotations

import atexit
import concurrent.futures
import json
import os
import shutil
import sys
import tempfile
import time
from collections import deque
from collections.abc import Generator, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import fields
from itertools import count, islice
from pathlib import Path
from threading import Lock, Thread
from typing import Any

from . import _native, _operations
from ._blocking import _result
from ._errors import Error, JobError, translated
from ._operations import BaseClient, Folder
from ._types import Job, Priority, Spec, State, parse_job
from ._values import as_file, has_files, restored

# Work for the executor's thread. It is resumed once the call that it yields has finished.
_Steps = Generator[_native.Call, None, None]
# The token that only wakes that thread.
_NEWS = 0
# With more in one save, the first jobs would wait for the last ones' inputs.
_MOST_AT_ONCE = 500
# Each holds files open, and more would only make the first values late.
_DOWNLOADS_AT_ONCE = 8
# Of a standard error that is too long for its job.
_TAIL_LINES, _TAIL_BYTES = 500, 64 * 1024


class Future(concurrent.futures.Future[Any]):
    """The value of one job."""

    request: str | None = None
    """Its ID, once it is saved."""
    job: Job | None = None
    """Set once the future is done. That of a call which was never saved has an empty ID."""

    def __init__(self, executor: Executor, spec: Any, inputs: dict[str, Path]) -> None:
        super().__init__()
        self._executor, self._spec, self._inputs = executor, spec, inputs
        # It is to be cancelled unless it has started.
        self._is_dropped = False

    def cancel(self) -> bool:
        """Cancels the job, which may have started or even finished.

        `concurrent.futures.wait` returns once the worker has said which: see `job.started`.
        """
        if not super().cancel():
            return False
        self._executor._tell(self._executor._cancelled, self)
        return True


class RemoteTraceback(Exception):
    """A failed job's standard error, as the cause of its exception."""


class Executor(concurrent.futures.Executor):
    """Calls the Python functions that a worker or a pool has approved. Each call is a new job."""

    def __init__(
        self, worker: str, *, home: Folder | None = None, priority: Priority = "normal"
    ) -> None:
        self._worker, self._priority = worker, priority
        self._client = BaseClient(home)
        self._folder = Path(tempfile.mkdtemp(prefix="sealrun-"))
        self._numbers = count(_NEWS + 1)
        self._completions = _native.Completions()
        self._lock = Lock()
        self._is_shut_down = False
        # Other threads add to these.
        self._unsent: deque[Future] = deque()
        self._cancelled: deque[Future] = deque()
        self._dropped: deque[Future] = deque()
        self._open: set[Future] = set()
        self._texts: dict[str, set[str]] | None = None
        # Only the executor's thread uses these.
        self._waiting: dict[int, _Steps] = {}
        self._is_saving = False
        self._downloads: deque[_Steps] = deque()
        self._downloading = 0
        self._thread = Thread(target=self._serve, name="sealrun-executor", daemon=True)
        self._thread.start()
        atexit.register(self.shutdown)

    def submit(self, task: str, /, **params: Any) -> Future:  # type: ignore[override]
        """A file parameter takes a path, a URL, bytes or a NumPy array.

        It returns once it has copied those, so the caller may then change or delete them.
        The future raises `Failed`, `Refused` or another `JobError` unless the job succeeds.
        """
        if not isinstance(task, str):
            raise TypeError(f"give the name of an approved task, since no code is sent: {task!r}")
        with self._lock:
            if self._is_shut_down:
                raise RuntimeError("cannot schedule new futures after shutdown")
            stems = {name: self._folder / str(next(self._numbers)) for name in params}
            inputs = {name: as_file(value, stems[name]) for name, value in params.items()}
            files = {name: path for name, path in inputs.items() if path}
            spec = Spec(self._worker, task, params | files, again=True, priority=self._priority)
            # The script may change its working folder before the job is saved.
            future = Future(self, (_operations._spec(spec), Path.cwd()), files)
            self._open.add(future)
        try:
            if any(_may_be_path(value) for name, value in params.items() if name not in files):
                self._save_now(future)
        finally:
            self._tell(self._unsent, future)
        return future

    def map(  # type: ignore[override]
        self,
        task: str,
        calls: Iterable[Mapping[str, Any]],
        /,
        *,
        timeout: float | None = None,
        buffersize: int = 2000,
    ) -> Iterator[Any]:
        """Gives the values in order, with at most `buffersize` jobs ahead of the reader.

        Those are cancelled if one fails, or if the reader stops.
        """
        if buffersize < 1:
            raise ValueError("buffersize must be at least 1")
        end = None if timeout is None else time.monotonic() + timeout
        futures = (self.submit(task, **params) for params in calls)
        ahead = deque(islice(futures, buffersize))

        def values() -> Iterator[Any]:
            try:
                while ahead:
                    value = ahead[0].result(end and end - time.monotonic())
                    ahead.popleft()
                    ahead.extend(islice(futures, 1))
                    yield value
            finally:
                for future in ahead:
                    future.cancel()

        return values()

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """With `wait`, it returns once every job has ended, the cancelled ones too.

        `cancel_futures` spares the jobs that have started. The others' futures become cancelled
        once the worker has said which those are.
        """
        with self._lock:
            self._is_shut_down = True
            unwanted = list(self._open) if cancel_futures else []
        for future in unwanted:
            future._is_dropped = True
        self._dropped.extend(unwanted)
        self._completions.add(_NEWS)
        if wait:
            # After Ctrl-C, the program must be able to leave its jobs.
            atexit.unregister(self.shutdown)
            self._thread.join()

    def _tell(self, queue: deque[Future], future: Future) -> None:
        queue.append(future)
        self._completions.add(_NEWS)

    def _serve(self) -> None:
        while self._open or not self._is_shut_down:
            for token in self._completions.take():
                if token != _NEWS:
                    self._resume(self._waiting.pop(token))
            for unwanted, queued in ((self._cancelled, False), (self._dropped, True)):
                if unwanted:
                    self._resume(self._cancel(_take(unwanted, len(unwanted)), queued))
            while self._downloads and self._downloading < _DOWNLOADS_AT_ONCE:
                self._resume(self._download(self._downloads.popleft()))
            while self._unsent and not self._is_saving:
                self._resume(self._send(_take(self._unsent, _MOST_AT_ONCE)))
        self._client.close()
        shutil.rmtree(self._folder)

    def _resume(self, steps: _Steps) -> None:
        if call := next(steps, None):
            self._waiting[token := next(self._numbers)] = steps
            call.report_to(self._completions, token)

    def _save_now(self, future: Future) -> None:
        """In the caller's thread, since a future's callback cannot wait for the executor's."""
        try:
            for _ in self._save([future]):
                pass
        except BaseException:
            # After Ctrl-C, nothing else would end it.
            future.cancel()
            self._end(future)
            raise

    def _send(self, futures: list[Future]) -> _Steps:
        """One save at a time, so that the calls which come meanwhile share the next."""
        if unsaved := [future for future in futures if future._spec and not future.request]:
            self._is_saving = True
            yield from self._save(unsaved)
            self._is_saving = False
        if saved := {future.request: future for future in futures if future.request}:
            yield from self._follow(saved)

    def _save(self, futures: list[Future]) -> _Steps:
        """Gives each a request, which has its own copy of the inputs, or ends it."""
        try:
            with translated():
                if self._texts is None and any(future._inputs for future in futures):
                    asked = _operations.worker(self._client, self._worker)
                    yield asked.call
                    self._texts = {
                        task.name: {param.name for param in task.params if param.type != "file"}
                        for task in asked.finish(_result(asked.call)).tasks
                    }
                futures = [future for future in futures if self._is_wanted(future)]
                call = self._client._native.save_each([future._spec for future in futures])
                yield call
                answers = json.loads(_result(call)[0])
        except Exception as error:
            for future in futures:
                self._end(future, error=error)
            return
        for future, answer in zip(futures, answers, strict=True):
            if "Err" in answer:
                self._end_unsaved(future, _refusal(*answer["Err"]))
                continue
            future.request = answer["Ok"]
            if future.cancelled():
                self._tell(self._cancelled, future)
            elif future._is_dropped:
                self._tell(self._dropped, future)

    def _is_wanted(self, future: Future) -> bool:
        """Ends one that is not."""
        if future.cancelled() or future._is_dropped:
            self._end_unsaved(future)
        # The task would get the name of a temporary file.
        elif texts := (self._texts or {}).get(future._spec[0][1], set()) & future._inputs.keys():
            self._end_unsaved(
                future, TypeError(f"parameter {min(texts)!r} takes no bytes or array")
            )
        return future in self._open

    def _follow(self, futures: dict[str, Future]) -> _Steps:
        try:
            with translated():
                feed = self._client._native.endings(list(futures), None)
                while futures:
                    yield (call := feed.next())
                    if not (items := call.result()):
                        raise Error("the executor has lost track of the job, which may still run")
                    for item in items:
                        job = parse_job(json.loads(item))
                        steps = self._deliver(futures.pop(job.request), job)
                        if has_files(job.value) or _lacks_traceback(job):
                            self._downloads.append(steps)
                        else:
                            self._resume(steps)
        except Exception as error:
            for future in futures.values():
                self._end(future, error=error)

    def _download(self, steps: _Steps) -> _Steps:
        self._downloading += 1
        yield from steps
        self._downloading -= 1

    def _deliver(self, future: Future, job: Job) -> _Steps:
        future.job = job
        if future._is_dropped and job.state == "cancelled" and job.started is False:
            concurrent.futures.Future.cancel(future)
        try:
            with translated():
                value = _operations._handed_over(self._client, job).check().value
                if has_files(value) and not future.cancelled():
                    with tempfile.TemporaryDirectory(dir=self._folder) as folder:
                        only = ["sealrun-value*"]
                        yield (call := self._client._native.fetch(job.request, folder, only))
                        call.result()
                        value = restored(value, Path(folder))
        except Exception as error:
            stderr = job.stderr
            if _lacks_traceback(job) and not future.cancelled():
                stderr = yield from self._tail_of_stderr(job)
            if isinstance(error, JobError) and stderr:
                error.__cause__ = RemoteTraceback(f"\n{stderr}")
            self._end(future, error=error)
        else:
            self._end(future, value)

    def _tail_of_stderr(self, job: Job) -> Generator[_native.Call, None, str]:
        tail = b""
        # The job's failure is the error, with or without its cause.
        with suppress(Error, OSError), translated():
            feed = self._client._native.logs(job.request, False, _TAIL_LINES)
            while True:
                yield (call := feed.next())
                if not (chunks := call.result()):
                    break
                tail += b"".join(data for stream, data in chunks if stream == "stderr")
                tail = tail[-_TAIL_BYTES:]
        return tail.decode(errors="replace")

    def _cancel(self, futures: list[Future], queued: bool) -> _Steps:
        ids = {future.request for future in futures if future.request and future in self._open}
        if not ids:
            return
        try:
            with translated():
                yield (
                    call := self._client._native.cancel_many(list(ids), queued, False, False, None)
                )
                call.result()
        except Error as error:
            # Their futures still wait for the jobs' true ends.
            print(f"sealrun: cannot cancel {len(ids)} jobs: {error}", file=sys.stderr)

    def _end_unsaved(self, future: Future, error: Exception | None = None) -> None:
        """For a call that surely has no request. With no error, it is cancelled."""
        future.job = self._stand_in(future, "refused" if error else "cancelled", started=False)
        if not error:
            concurrent.futures.Future.cancel(future)
        self._end(future, error=error)

    def _stand_in(self, future: Future, state: State, started: bool | None) -> Job:
        """What is known of a call of which its worker has said nothing."""
        empty = {
            "bool": False,
            "str": "",
            "dict[str, str]": {},
            "list[str]": [],
            "list[Source]": [],
        }
        known: dict[str, Any] = {field.name: empty.get(str(field.type)) for field in fields(Job)}
        known |= {"job": future.request or "", "request": future.request or ""}
        known |= {"state": state, "started": started, "worker": self._worker}
        return Job(**known)

    def _end(self, future: Future, value: Any = None, error: Exception | None = None) -> None:
        if future not in self._open:
            return
        future.job = future.job or self._stand_in(future, "pending", started=None)
        for path in future._inputs.values():
            with suppress(OSError):
                path.unlink()
        future._spec = None
        if future.set_running_or_notify_cancel():
            future.set_exception(error) if error else future.set_result(value)
        with self._lock:
            self._open.remove(future)


def _lacks_traceback(job: Job) -> bool:
    return job.state != "succeeded" and job.stderr is None and job.result_bytes is not None


def _may_be_path(value: object) -> bool:
    """Only the task knows which of its parameters are files, and any text may name one."""
    if isinstance(value, list | tuple):
        return any(map(_may_be_path, value))
    return isinstance(value, os.PathLike) or os.path.lexists(_operations._text("", value))


def _take(queue: deque[Future], most: int) -> list[Future]:
    return [queue.popleft() for _ in range(min(most, len(queue)))]


def _refusal(code: str, message: str) -> Error:
    error = Error(message)
    error.code = code
    return error

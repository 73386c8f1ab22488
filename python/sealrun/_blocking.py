"""The client whose methods wait."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from functools import wraps
from typing import Any, Concatenate, ParamSpec, TypeVar

from . import _native, _operations
from ._errors import translated
from ._operations import BaseClient, Many, One

P = ParamSpec("P")
T = TypeVar("T")


def _result(call: _native.Call) -> list[Any]:
    try:
        return call.result()
    finally:
        call.cancel()


def _one(
    start: Callable[Concatenate[BaseClient, P], One[T]],
) -> Callable[Concatenate[BaseClient, P], T]:
    @wraps(start)
    def method(self: BaseClient, /, *args: P.args, **kwargs: P.kwargs) -> T:
        with translated():
            operation = start(self, *args, **kwargs)
            return operation.finish(_result(operation.call))

    return method


def _many(
    start: Callable[Concatenate[BaseClient, P], Many[T]],
) -> Callable[Concatenate[BaseClient, P], Iterator[T]]:
    @wraps(start)
    def method(self: BaseClient, /, *args: P.args, **kwargs: P.kwargs) -> Iterator[T]:
        with translated():
            operation = start(self, *args, **kwargs)
            try:
                while items := _result(operation.feed.next()):
                    yield from map(operation.read, items)
            finally:
                operation.feed.cancel()

    return method


class Client(BaseClient):
    """A user's workers and jobs. Threads may share one, and processes may share its home."""

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    submit = _one(_operations.submit)
    run = _one(_operations.run)
    submit_many = _one(_operations.submit_many)
    batch = _one(_operations.batch)
    attach = _one(_operations.attach)
    wait = _one(_operations.wait)
    cancel = _one(_operations.cancel)
    cancel_many = _one(_operations.cancel_many)
    fetch = _one(_operations.fetch)
    release = _one(_operations.release)
    delete = _one(_operations.delete)
    delete_many = _one(_operations.delete_many)
    proof = _one(_operations.proof)
    resume = _one(_operations.resume)
    jobs = _one(_operations.jobs)
    history = _one(_operations.history)
    add = _one(_operations.add)
    worker = _one(_operations.worker)
    workers = _one(_operations.workers)
    as_completed = _many(_operations.as_completed)
    logs = _many(_operations.logs)

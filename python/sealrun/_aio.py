"""The client whose methods are awaited."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import suppress
from functools import wraps
from itertools import count
from threading import Thread
from typing import Any, Concatenate, ParamSpec, TypeVar

from . import _native, _operations
from ._errors import translated
from ._operations import BaseClient, Many, One

P = ParamSpec("P")
T = TypeVar("T")

# The token that ends a listening thread.
_STOP = 0


class _Waiting:
    """The calls that one event loop is waiting for.

    One thread listens for them all, since the default loop on Windows can watch no descriptor.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.completions = _native.Completions()
        self.events: dict[int, asyncio.Event] = {}
        Thread(target=self._listen, args=[loop], name="sealrun", daemon=True).start()

    def _listen(self, loop: asyncio.AbstractEventLoop) -> None:
        # The loop may have been closed with its tasks still waiting.
        with suppress(RuntimeError):
            while _STOP not in (tokens := self.completions.take()):
                loop.call_soon_threadsafe(self._wake, tokens)

    def _wake(self, tokens: list[int]) -> None:
        for token in tokens:
            if event := self.events.get(token):
                event.set()


_waiting: dict[asyncio.AbstractEventLoop, _Waiting] = {}
_tokens = count(_STOP + 1)


async def _result(call: _native.Call) -> list[Any]:
    loop, token = asyncio.get_running_loop(), next(_tokens)
    if (waiting := _waiting.get(loop)) is None:
        waiting = _waiting[loop] = _Waiting(loop)
    event = waiting.events[token] = asyncio.Event()
    try:
        call.report_to(waiting.completions, token)
        await event.wait()
        return call.result()
    finally:
        call.cancel()
        del waiting.events[token]
        if not waiting.events:
            _waiting.pop(loop).completions.add(_STOP)


def _one(
    start: Callable[Concatenate[BaseClient, P], One[T]],
) -> Callable[Concatenate[BaseClient, P], Coroutine[Any, Any, T]]:
    @wraps(start)
    async def method(self: BaseClient, /, *args: P.args, **kwargs: P.kwargs) -> T:
        with translated():
            operation = start(self, *args, **kwargs)
            return operation.finish(await _result(operation.call))

    return method


def _many(
    start: Callable[Concatenate[BaseClient, P], Many[T]],
) -> Callable[Concatenate[BaseClient, P], AsyncIterator[T]]:
    @wraps(start)
    async def method(self: BaseClient, /, *args: P.args, **kwargs: P.kwargs) -> AsyncIterator[T]:
        with translated():
            operation = start(self, *args, **kwargs)
            try:
                while items := await _result(operation.feed.next()):
                    for item in items:
                        yield operation.read(item)
            finally:
                operation.feed.cancel()

    return method


class AsyncClient(BaseClient):
    """`Client` for asyncio. Cancelling a task that waits for a job leaves the job alone."""

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.to_thread(self.close)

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

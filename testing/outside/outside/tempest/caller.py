"""A user's Python program: caller HOW RECORD_FOLDER PLAN. It writes what it is told to the record."""

import asyncio
import concurrent.futures
import importlib
import json
import os
import random
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

from .notes import FIELDS, Json, Notes
from .work import sha

PATIENCE_SECONDS = 60
sealrun = importlib.import_module("sealrun")


def note(notes: Notes, job: object, **more: object) -> None:
    names = [*FIELDS.split(), "params", "stderr"]
    notes.answer({name: getattr(job, name, None) for name in names}, **more)


def executor(notes: Notes, jobs: list[Json]) -> None:
    pool = sealrun.Executor(jobs[0]["worker"])
    futures = {pool.submit(job["task"], **job["params"]): job["params"]["tag"] for job in jobs}
    for future in random.sample(list(futures), len(jobs) // 20):
        future.cancel()
    for future in concurrent.futures.as_completed(futures, PATIENCE_SECONDS):
        more: Json = {"via": "executor", "asked": futures[future]}
        if not future.cancelled() and not future.exception():
            calls, nonce, text = future.result()
            more["value"] = [calls, nonce, sha(text if isinstance(text, bytes) else text.encode())]
        if job := getattr(future, "job", None):
            note(notes, job, **more)


async def gather(notes: Notes, jobs: list[Json]) -> None:
    """Each job is sent twice at once, and some keys are also sent with other work."""

    async def one(client: Any, job: Json) -> None:
        await asyncio.sleep(random.choice([0, 0, random.random()]))
        more = {"via": "gather", "asked": job["params"]["tag"]}
        with suppress(sealrun.Error, sealrun.NotYetKnown):
            try:
                what = job["worker"], job["task"], job["params"]
                sent = await client.submit(*what, key=job["key"], timeout=PATIENCE_SECONDS)
                note(notes, sent, **more)
                seen = await client.attach(sent.job)
                notes.expect("turns", "a call sees what an earlier one saved", seen.receipt_digest, seen)
                if random.random() < 0.05:
                    note(notes, await client.cancel(sent, timeout=PATIENCE_SECONDS), **more)
                note(notes, await client.wait(sent, timeout=PATIENCE_SECONDS, check=False), **more)
            except sealrun.JobError as error:
                note(notes, error.job, **more)

    async with sealrun.AsyncClient() as client:
        await asyncio.gather(*(one(client, job) for job in random.sample(jobs * 2, 2 * len(jobs))))


def main() -> None:
    notes, plan = Notes(Path(sys.argv[2])), json.loads(Path(sys.argv[3]).read_text())
    try:
        executor(notes, plan) if sys.argv[1] == "executor" else asyncio.run(gather(notes, plan))
    except TimeoutError:
        os._exit(14)  # A plain exit would wait for the executor's jobs.


if __name__ == "__main__":
    main()

"""The twin of crates/client/examples/rate.rs.

SEALRUN_HOME=D/client python python/examples/rate.py 10000 [blocking|asyncio|gather]
"""

import asyncio
import sys
import time
from itertools import cycle

import sealrun


def specs(count: int, workers: list[sealrun.Worker]) -> list[sealrun.Spec]:
    pairs = zip(range(count), cycle(workers))
    return [sealrun.Spec(on.name, "echo", {"text": number}) for number, on in pairs]


def check(job: sealrun.Job) -> None:
    assert job.check().stdout == job.params["text"] + "\n"


def blocking(count: int) -> float:
    with sealrun.Client() as client:
        start = time.perf_counter()
        for job in client.as_completed(client.submit_many(specs(count, client.workers()))):
            check(job)
        return time.perf_counter() - start


async def awaited(count: int, one_by_one: bool) -> float:
    async with sealrun.AsyncClient() as client:
        start = time.perf_counter()
        batch = specs(count, await client.workers())
        if one_by_one:
            for job in await asyncio.gather(
                *(client.run(s.worker, s.task, s.params) for s in batch)
            ):
                check(job)
        else:
            async for job in client.as_completed(await client.submit_many(batch)):
                check(job)
        return time.perf_counter() - start


if __name__ == "__main__":
    count, form = int(sys.argv[1]), [*sys.argv, "blocking"][2]
    took = blocking(count) if form == "blocking" else asyncio.run(awaited(count, form == "gather"))
    print(f"{count / took:.0f} jobs/s")

"""A process pool starts while a download is under way. The download is cancelled, and must resume when it is called again."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

import sealrun
from rig import *


async def fetch_twice(rig, pool):
    async with sealrun.AsyncClient(rig.dir / "alice") as client:
        first = asyncio.create_task(client.fetch("w/K", rig.dir / "out"))
        await asyncio.to_thread(
            until,
            lambda: any(path.is_file() for path in (rig.dir / "out").rglob("*")),
            "the download's start",
        )
        await asyncio.get_running_loop().run_in_executor(pool, abs, 1)  # The child never uses sealrun.
        need(first.cancel(), "the download was over too soon")
        await asyncio.sleep(1)
        with contextlib.suppress(asyncio.TimeoutError):
            return await asyncio.wait_for(client.fetch("w/K", rig.dir / "out"), 40)


def case_a_cancelled_fetch_resumes_beside_a_process_pool():
    method = "spawn" if os.environ.get("CONTROL") else "fork"
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user(urls=Line(rig, bytes_per_s=10_000_000).urls))
        rig.cli("run", "w", "spend", "tag=a", "bytes=60000000", "--key", "K")
        with ProcessPoolExecutor(1, mp_context=multiprocessing.get_context(method)) as pool:
            saved = asyncio.run(fetch_twice(rig, pool))
        need(saved and rig.intact("a", "out"), "a download of 6 s had not ended after 40 s")


if __name__ == "__main__":
    main(globals())

"""An asyncio timeout ends a keyless `run` while the loop is busy, so no call has returned the end. It is repeated."""

import sealrun
from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_repeat_after_a_cancelled_call_starts_no_second_run():
    async def twice(home):
        async def other_work():
            await asyncio.sleep(0.5)
            await asyncio.sleep(4) if CONTROL else time.sleep(4)

        async with sealrun.AsyncClient(home) as client:
            work, request = asyncio.create_task(other_work()), ("w", "spend", {"tag": "S1", "seconds": "2"})
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(1):
                    await client.run(*request)
                    sys.exit("the first call returned")
            await work
            with contextlib.suppress(sealrun.AlreadyOpen):
                await client.run(*request)

    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        asyncio.run(twice(rig.dir / "alice"))
        need(rig.starts() == {"S1": 1}, f"the first call timed out, and the starts are {dict(rig.starts())}")


main(globals())

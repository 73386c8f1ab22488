"""Each of 24 tasks of one client repeats a keyless job, each time after `run` has returned its end. It then computes
for 0.1 s. CONTROL=1: it computes nothing."""

import sealrun
from steps import *

BUSY_S = 0 if os.environ.get("CONTROL") else 0.1
TASK = """[tasks.t]
command = ["sh", "-c", "head -c 40000 /dev/urandom | base64"]
params.well = { type = "int" }
"""


def case_a_repeat_after_the_end_runs():
    async def measure(client, well):
        for _ in range(4):
            await client.run("w", "t", {"well": well})
            time.sleep(BUSY_S)

    async def plate(home):
        async with sealrun.AsyncClient(home) as client:
            return await asyncio.gather(*(measure(client, it) for it in range(24)), return_exceptions=True)

    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=TASK)
        errors = [it for it in asyncio.run(plate(rig.dir / "alice")) if it]
        need(not errors, f"{len(errors)} of 24 raised, such as {errors[:1]}")


main(globals())

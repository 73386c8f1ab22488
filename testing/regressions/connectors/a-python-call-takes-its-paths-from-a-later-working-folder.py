"""A script starts a call in folder A, and moves on to B while it is under way. CONTROL=1 stays in A."""

import asyncio
import signal

import sealrun
from rig import *

TASKS = shell_task("make", "echo made > f") + shell_task("cat", 'cat "$1"', "reads", "ref")
TASKS += shell_task("list", 'cat "$1/reads"', "reads", "ref")


def begun_in_a(rig, call):
    """The relay is slow for a moment, so that the move always comes before the call's next step."""
    rig.add_worker("w", rig.add_user(), tasks=TASKS)
    rig.cli("run", "w", "make", "--key", "REF")
    for sample in "AB":
        (rig.dir / sample).mkdir()
        (rig.dir / sample / "reads").write_text(sample)
    (relay,) = (process for name, process in rig.processes.items() if name != "w")

    async def script():
        async with sealrun.AsyncClient(rig.dir / "alice") as client:
            os.chdir(rig.dir / "A")
            relay.send_signal(signal.SIGSTOP)
            task = asyncio.create_task(call(client))
            await asyncio.sleep(0.3)
            if not os.environ.get("CONTROL"):
                os.chdir(rig.dir / "B")
            relay.send_signal(signal.SIGCONT)
            return await task

    before = os.getcwd()
    try:
        return asyncio.run(script())
    finally:
        os.chdir(before)


def case_a_job_gets_the_input_that_its_call_named():
    with Rig() as rig:
        params = {"reads": "reads", "ref": "sealrun://w/REF/f"}
        job = begun_in_a(rig, lambda client: client.run("w", "cat", params, key="A", timeout=30))
        need(job.stdout == "A", f"the wrong folder: job A {job.state} on the reads of {job.stdout}")


def case_the_working_folder_is_named_as_on_the_command_line():
    with Rig() as rig:
        params = {"reads": ".", "ref": "sealrun://w/REF/f"}
        job = begun_in_a(rig, lambda client: client.run("w", "list", params, key="A", timeout=30))
        need(job.stdout == "A", f"the wrong folder: job A ran on the reads of {job.stdout}")
        need(job.params["reads"] == "reads/input", f"it is named {job.params['reads']}")


def case_a_result_is_saved_where_its_call_said():
    with Rig() as rig:
        begun_in_a(rig, lambda client: client.fetch("w/REF", "out"))
        found = [str(path.relative_to(rig.dir)) for path in rig.dir.glob("[AB]/out/f")]
        need(found == ["A/out/f"], f"the wrong folder: the result is in {found}")


main(globals())

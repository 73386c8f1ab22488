"""A task has `slots = 1`, on a worker that has `slots = 1` too. The machine goes down during a sheet of short jobs."""

import re

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 600


def family(pid):
    found = [pid]
    for parent in found:
        for thread in Path(f"/proc/{parent}/task").glob("*"):
            with contextlib.suppress(OSError):
                found += map(int, (thread / "children").read_text().split())
    return found


def case_a_task_with_its_own_slots_never_starts_ahead():
    with Rig() as rig:
        task = shell_task("read", f"echo $SEALRUN_KEY >> {rig.counter}", more="slots = 1")
        # The worker is 30 ms from the relay.
        rig.add_worker("w", rig.add_user(), urls=Line(rig, rtt_s=0.03).urls, tasks=task)
        rig.kill("w")
        config = rig.folders["w"] / "worker.toml"
        head, tasks = config.read_text().split("\n[tasks.spend]", 1)
        config.write_text(
            f"slots = {2 if CONTROL else 1}\n"
            + re.sub(r"(?m)^slots *=.*", "", head)
            + "\n[tasks.spend]"
            + tasks
        )
        rig.start_worker("w")
        sheet = rig.sheet(["worker,task,key"] + [f"w,read,W{row}" for row in range(ROWS)])
        rig.spawn("batch", "batch", sheet, "--wait", "100s")
        until(lambda: len(rig.starts()) >= 200, "the first jobs", 60)
        # As a power cut does: every process stops at once, and none writes anything more.
        for each in (signal.SIGSTOP, signal.SIGKILL):
            for pid in family(rig.processes["w"].pid)[:: 1 if each == signal.SIGSTOP else -1]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, each)
        rig.kill("w")
        rig.start_worker("w")
        rig.processes["batch"].wait()
        jobs = [json.loads(line) for line in (rig.dir / "batch.out").read_text().splitlines()]
        need(
            len(jobs) == ROWS and all(job["state"] in ("succeeded", "interrupted") for job in jobs),
            "the sheet did not end",
        )
        ran = rig.starts()
        unrun = [job for job in jobs if job["state"] == "interrupted" and job["key"] not in ran]
        # The one job that had the slot may be caught between its start's commit and its spawn.
        need(len(unrun) <= 1, f"{len(unrun)} queued jobs ended interrupted although they never ran")
        return f"{len(unrun)} never ran"


main(globals())

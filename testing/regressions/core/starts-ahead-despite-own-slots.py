"""A worker with one slot runs a sweep of a short task that has `slots = 1` of its own, and loses power."""

from rig import *
from steps import *


def below(pid):
    found = []
    with contextlib.suppress(OSError):
        found = [
            int(each)
            for path in Path(f"/proc/{pid}/task").glob("*/children")
            for each in path.read_text().split()
        ]
    return found + [lower for each in found for lower in below(each)]


def cut_power(rig):
    worker = rig.processes["w"].pid
    for number in (signal.SIGSTOP, signal.SIGSTOP, signal.SIGKILL):
        for pid in [*below(worker), worker]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
    rig.kill("w")


def case_no_start_is_committed_ahead_for_a_task_with_slots_of_its_own():
    with Rig(relays=3) as rig:
        command = json.dumps(["sh", "-c", f'echo "$SEALRUN_KEY" >> {rig.counter}; sleep 0.01'])
        rig.add_worker(
            "w",
            rig.add_user(),
            urls=Line(rig, rtt_s=0.06).urls,
            tasks=f"[tasks.plate]\ncommand = {command}\nslots = 1\n",
        )
        stop(rig)
        config = rig.folders["w"] / "worker.toml"
        config.write_text(f"slots = {2 if os.environ.get('CONTROL') else 1}\n" + config.read_text())
        start(rig)
        sheet = rig.sheet(["worker,task,key"] + [f"w,plate,K{row}" for row in range(150)])
        rig.spawn("batch", "batch", sheet)
        until(lambda: len(rig.starts()) > 50, "the sweep")
        cut_power(rig)
        start(rig)
        rig.kill("batch")
        jobs = [
            json.loads(line)
            for line in rig.cli("batch", sheet, "--wait", "90s", ok=False).stdout.splitlines()
        ]
        unrun = [job["key"] for job in jobs if job["state"] == "interrupted" and not rig.starts()[job["key"]]]
        need(len(unrun) <= 1, f"{len(unrun)} jobs that never ran ended interrupted, and their keys are spent")
        return f"{len(unrun)} such jobs"


main(globals())

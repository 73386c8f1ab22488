"""SIGTERM reaches those of a worker's processes that `pkill sealrun` or `pkill -f sealrun` would find.
CONTROL=1: only the worker."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def survives(script):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("t", script.replace("LAB", str(rig.lab))))
        rig.cli("submit", "w", "t", "--key", "k")
        until((rig.lab / "running").exists, "the start")
        time.sleep(2.5)
        worker = rig.processes.pop("w")
        threads = Path(f"/proc/{worker.pid}/task").glob("*")
        shims = [int(pid) for it in threads for pid in (it / "children").read_text().split()]
        names = {
            pid: Path(f"/proc/{pid}/comm").read_text() + Path(f"/proc/{pid}/cmdline").read_text()
            for pid in shims
        }
        need(names, "set-up: no shim was found")
        shims = [pid for pid in shims if "sealrun" in names[pid]]
        for pid in [worker.pid, *([] if CONTROL else shims)]:
            os.kill(pid, signal.SIGTERM)
        worker.wait()
        rig.start_worker("w")
        job = rig.job("wait", "w/k", "--wait", "30s")
        need(job["state"] == "succeeded", f"{job['state']}, exit code {job['exit_code']}: {job.get('note')}")


def case_a_script_that_has_an_exit_trap_and_short_steps():
    survives(
        "trap 'rm -f $TMPDIR/x' EXIT; touch LAB/running; for i in $(seq 90); do sleep 0.1; done; echo 1 > a"
    )


main(globals())

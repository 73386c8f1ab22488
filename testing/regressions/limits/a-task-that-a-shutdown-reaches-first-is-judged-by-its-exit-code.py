"""A shutdown's SIGTERM reaches a task, which parks and exits, 2 s before its shim. Its exit code is its word. What it
wrote is delivered, and it is not run again. The control signals the shim first."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def story(code, state):
    with Rig() as rig:
        park = f"trap 'cp reads.txt {rig.lab}/parked; exit {code}' TERM"
        script = f"{park}; echo FC1 >> {rig.counter}; echo $$ $PPID > {rig.lab}/pids; for i in $(seq 300); do echo $i >> reads.txt; sleep 0.1; done"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("sequence", script, more="require_key = true"))
        rig.cli("submit", "w", "sequence", "--key", "FC1")
        until((rig.lab / "pids").exists, "the start")
        time.sleep(2)
        task, shim = map(int, (rig.lab / "pids").read_text().split())
        for pid in (shim, task) if CONTROL else (task, shim):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
            time.sleep(0.1 if CONTROL else 2)
        stop(rig), start(rig)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "40s")
        need(job["state"] == ("interrupted" if CONTROL else state), f"the job is {job}")
        need(job["exit_code"] == code, f"its exit code is {job['exit_code']}")
        reads = (rig.dir / "got/reads.txt").read_text()
        need(reads and reads == (rig.lab / "parked").read_text(), f"the result has {reads!r}")
        need(rig.job("run", "w", "sequence", "--key", "FC1")["job"] == job["job"], "a repeat made a new job")
        need(rig.starts()["FC1"] == 1, "it ran again")


def case_a_task_that_claims_success():
    story(0, "succeeded")


def case_a_task_that_follows_the_manual():
    story(143, "failed")


main(globals())

"""A shutdown's SIGTERM reaches a task, which parks and exits with 0, 2 s before its shim. The control signals the shim first."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_run_cut_short_by_a_shutdown_is_no_success():
    with Rig() as rig:
        script = f"trap 'exit 0' TERM; echo $$ $PPID > {rig.lab}/pids; for i in $(seq 300); do echo $i >> reads.txt; sleep 0.1; done"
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
        lines = len((rig.dir / "got/reads.txt").read_text().split())
        need(job["state"] in ("failed", "interrupted"), f"{job['state']}, with {lines} of 300 lines")


main(globals())

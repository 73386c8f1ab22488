"""SIGTERM reaches a task, and 13 s later, while it parks, its shim. In the control that is 2 s later."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_run_that_a_shutdown_cut_short_is_no_success():
    with Rig() as rig:
        script = (
            f"trap 'sleep 20; exit 0' TERM; echo cycle1 > reads; sleep 600 & echo $PPID $$ $! > {rig.lab}/p; "
            f"mv {rig.lab}/p {rig.lab}/pids; wait $!; echo cycle2 >> reads"
        )
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more="require_key = true"))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "pids").exists, "the start")
        time.sleep(4)
        shim, *task = [int(it) for it in (rig.lab / "pids").read_text().split()]
        for pid in task:
            os.kill(pid, signal.SIGTERM)
        time.sleep(2 if CONTROL else 13)
        os.kill(shim, signal.SIGTERM)
        job = rig.job("wait", "w/FC1", "--wait", "40s")
        need(job["state"] == "interrupted", f"{job['state']}, note {job.get('note')!r}")


main(globals())

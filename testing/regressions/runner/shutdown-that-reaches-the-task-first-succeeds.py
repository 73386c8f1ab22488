"""A shutdown's SIGTERM reaches a task, which parks and exits with 0, 2 s before its shim.

A stated limit: the task is over before the shim hears of the shutdown, so its exit code decides."""

from steps import *


def run(code, is_shim_first):
    with Rig() as rig:
        script = f"trap 'exit {code}' TERM; echo $$ $PPID > {rig.lab}/pids; for i in $(seq 300); do echo $i >> reads.txt; sleep 0.1; done"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("sequence", script, more="require_key = true"))
        rig.cli("submit", "w", "sequence", "--key", "FC1")
        until((rig.lab / "pids").exists, "the start")
        time.sleep(2)
        task, shim = map(int, (rig.lab / "pids").read_text().split())
        for pid in (shim, task) if is_shim_first else (task, shim):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
            time.sleep(0.1 if is_shim_first else 2)
        stop(rig), start(rig)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "40s")
        return job["state"], job["exit_code"]


def case_a_task_that_exits_with_0_succeeds():
    end = run(0, is_shim_first=False)
    need(end == ("succeeded", 0), f"{end}")


def case_a_task_that_exits_with_143_fails():
    end = run(143, is_shim_first=False)
    need(end == ("failed", 143), f"{end}")


def case_a_shim_that_hears_in_time_interrupts_the_job():
    end = run(0, is_shim_first=True)
    need(end == ("interrupted", 0), f"{end}")


main(globals())

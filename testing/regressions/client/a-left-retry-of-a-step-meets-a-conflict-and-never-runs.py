"""A step that was left with its source's retry must run once its worker returns.

CONTROL=1 leaves the sheet only once, with a source that succeeds.
"""

from retries import *


def leave_again(option):
    with Rig() as rig:
        lab(rig), rig.add_worker("v", rig.add_user(), tasks=tasks(rig)), rig.cli("tasks", "v")
        (worker := rig.processes.pop("v")).terminate(), worker.wait()
        sheet = rig.sheet([HEADER, "w,make,A,A,", "v,take,,step,sealrun://w/A/x"])
        if not CONTROL:
            mark(rig, "broken", "A"), batch(rig, sheet, "--leave")
            until(lambda: rig.job("status", "w/A")["state"] == "failed", "the failure")
            unmark(rig, "broken", "A")
        step = batch(rig, sheet, option, "--leave")[1]
        need(step["state"] == "pending", f"set-up: the step is {step['state']}")
        rig.start_worker("v")
        until(lambda: rig.job("status", step["job"])["state"] != "pending", "the worker to read it", 60)
        job = rig.job("wait", step["job"], "--wait", "60s")
        need(rig.starts()["step"] == 1, f"the step is {job['state']}: {job['note']}")


def case_retry_failed():
    leave_again("--retry-failed")


def case_replace():
    leave_again("--replace")


main(globals())

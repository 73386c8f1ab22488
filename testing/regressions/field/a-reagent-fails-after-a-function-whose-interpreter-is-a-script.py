"""A function's interpreter is a script that activates its environment. In the control, the script uses `exec`."""

from libraries import *


def set_up(rig, task):
    (wrapper := rig.lab / "python-in-env").write_text(
        f'#!/bin/sh\nexport LAB_ENV=imaging\n{"exec " * CONTROL}{sys.executable} "$@"\n'
    )
    wrapper.chmod(0o755)
    approve(rig, "def run(): return 1\n", task, interpreter=wrapper)
    need(rig.job("run", "w", "f")["value"] == 1, "the function does not work")


def check(job):
    need(
        job["state"] == "succeeded",
        f"it exited with {job['exit_code']}, and is {job['state']}: {job['note']}",
    )


def case_a_reagent_in_that_slot():
    with Rig() as rig:
        set_up(rig, shell_task("sequence", "sleep 1; echo whole > reads", more="require_key = true"))
        check(rig.job("run", "w", "sequence", "--key", "FC1"))


def case_a_job_that_needs_memory():
    with Rig() as rig:
        set_up(rig, shell_task("align", "sleep 1; echo whole > bam", more='needs = { memory = "100MiB" }'))
        check(rig.job("run", "w", "align"))


main(globals())

"""A task stops its helper's group by SIGTERM, and 3 s later by SIGKILL. Nothing detaches itself.
The control lists those programs as `daemons`."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_helper_that_the_task_stops_is_no_failure():
    with Rig() as rig:
        (rig.lab / "monitor").write_text("#!/bin/sh\n(trap '' TERM; exec sleep 600)\necho ended\n")
        (rig.lab / "monitor").chmod(0o755)
        polite = "kill -TERM -- -$M; sleep 3; "
        more = "require_key = true\n" + CONTROL * 'daemons = ["monitor", "sleep"]'
        script = f"set -m; {rig.lab}/monitor & M=$!; sleep 1; echo ACGT > reads; {polite}kill -KILL -- -$M; sleep 1"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more=more))
        job = rig.job("run", "w", "seq", "--key", "FC1", "--out", "got")
        need(job["state"] == "succeeded", f"{job['state']}: {job.get('note')}")


main(globals())

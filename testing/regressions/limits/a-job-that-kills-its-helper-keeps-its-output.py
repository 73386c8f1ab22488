"""A task stops its helper's group by SIGTERM, and 3 s later by SIGKILL. Linux does not say who sent that, so the job fails.
Its note gives the `daemons` line, and its output is delivered. The control has that line."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_note_names_the_setting():
    with Rig() as rig:
        (rig.lab / "monitor").write_text("#!/bin/sh\n(trap '' TERM; exec sleep 600)\necho ended\n")
        (rig.lab / "monitor").chmod(0o755)
        polite = "kill -TERM -- -$M; sleep 3; "
        more = "require_key = true\n" + CONTROL * 'daemons = ["monitor", "sleep"]'
        script = f"set -m; {rig.lab}/monitor & M=$!; sleep 1; echo ACGT > reads; {polite}kill -KILL -- -$M; sleep 1"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more=more))
        job = rig.job("run", "w", "seq", "--key", "FC1", "--out", "got")
        if CONTROL:
            need(job["state"] == "succeeded", f"the job is {job}")
        else:
            need((job["state"], job["exit_code"]) == ("failed", 0), f"the job is {job}")
            need("daemons = [" in job["note"] and '"sleep"' in job["note"], f"the note is {job['note']!r}")
        need((rig.dir / "got/reads").read_text() == "ACGT\n", "the output is not kept")


main(globals())

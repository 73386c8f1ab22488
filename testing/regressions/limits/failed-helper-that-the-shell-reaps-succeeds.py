"""A compressor in the background is killed while the script, which never waits for it, is still at its next step."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_failed_helper_that_the_task_did_not_wait_for_fails_the_job():
    # It meets a limit on its file's size. In the control it does so only after the script's end.
    helper = f"sleep {3 if CONTROL else 0}; ulimit -f 20; exec gzip < $TMPDIR/raw > reads.gz"
    script = f"set -euo pipefail\nhead -c 30000 /dev/urandom > $TMPDIR/raw\n({helper}) &\nsleep 1\necho done"
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("pack", script, more='outputs = ["reads.gz"]'))
        job = rig.job("run", "w", "pack", "--out", "got")
        need(job["state"] == "failed", f"{job['state']}, although gzip was killed and reads.gz is cut off")


main(globals())

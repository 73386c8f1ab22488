"""A compressor in the background is killed while the script, which never waits for it, is still at its next step.

A stated limit: only the shell sees that end, so the script's exit code decides. With `wait $!` the job fails."""

from rig import *


def run(last_step):
    # It meets a limit on its file's size.
    helper = "ulimit -f 20; exec gzip < $TMPDIR/raw > reads.gz"
    next_step = "while [ -e /proc/$! ]; do sleep 0.1; done"
    script = (
        f"set -euo pipefail\nhead -c 30000 /dev/urandom > $TMPDIR/raw\n({helper}) &\n{next_step}\n{last_step}"
    )
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("pack", script, more='outputs = ["reads.gz"]'))
        job = rig.job("run", "w", "pack", "--out", "got")
        return job["state"], job["exit_code"], job["files"]


def case_a_script_that_exits_with_0_succeeds():
    end = run("echo done")
    need(end == ("succeeded", 0, ["reads.gz"]), f"{end}")


def case_a_script_that_waits_for_its_helper_fails():
    end = run("wait $!")
    need(end == ("failed", 128 + signal.SIGXFSZ, ["reads.gz"]), f"{end}")


main(globals())

"""A compressor in the background is killed while the script is still at its next step. Only the shell learns of that. Its
report is in the result, and the job fails if the script waits for the helper."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_logs_tell_and_a_wait_fails_the_job():
    # It meets a limit on its file's size. In the control it does so only after the script's end.
    helper = f"sleep {3 if CONTROL else 0}; ulimit -f 20; exec gzip < $TMPDIR/raw > reads.gz"
    script = f"set -euo pipefail\nhead -c 30000 /dev/urandom > $TMPDIR/raw\n({helper}) &\nsleep 1\necho done"
    with Rig() as rig:
        more = 'outputs = ["reads.gz"]'
        tasks = shell_task("pack", script, more=more) + shell_task("careful", f"{script}\nwait $!", more=more)
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        done = rig.cli("run", "w", "pack", "--out", "got", ok=False)
        if CONTROL:
            need(done.returncode, "a helper that outlived its script was killed, and the job succeeded")
        else:
            need("File size limit exceeded" in done.stderr, f"the logs do not tell: {done.stderr!r}")
        need((rig.dir / "got/reads.gz").stat().st_size == 20 * 1024, "what gzip wrote is not kept")
        job = rig.job("run", "w", "careful")
        need((job["state"], job["exit_code"]) == ("failed", 128 + signal.SIGXFSZ), f"with a wait it is {job}")


main(globals())

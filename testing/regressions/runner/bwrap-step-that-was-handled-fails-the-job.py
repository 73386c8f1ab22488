"""A script waits for a step in bubblewrap and handles its exit code. Needs bwrap."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_step_that_the_task_waited_for_does_not_fail_the_job():
    need(shutil.which("bwrap"), "install bubblewrap")
    flags = "--unshare-user" if CONTROL else "--unshare-all"
    script = f"if bwrap {flags} --dev-bind / / grep -q contaminant /etc/passwd; then echo dirty; else echo clean; fi > verdict.txt"
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("screen", script))
        for attempt in range(5):
            job = rig.job("run", "w", "screen", "--out", f"got{attempt}")
            need(not job.get("stderr"), f"bwrap does not work here: {job.get('stderr')}")
            need(
                job["state"] == "succeeded",
                f"{job['state']} with exit code {job.get('exit_code')}: {job.get('note')}",
            )


main(globals())

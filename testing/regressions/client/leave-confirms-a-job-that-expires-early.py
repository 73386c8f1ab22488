"""`--leave` exits with 0, the worker returns well within the time that was asked for, and the job does not run."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def check(first, second, may_refuse=False):
    with Rig(3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.sheet(["worker,task,tag", "w,spend,a"])
        time.sleep(2)
        stop(rig)
        if not CONTROL:
            rig.cli(*first, "--ttl", "8s", ok=False)  # It stands for the default hour.
        done = rig.cli(*second, ok=not may_refuse)
        said = done.stderr.strip().splitlines()[-1]
        if done.returncode:
            # With no key, a second request could be a second run.
            need("expires sooner" in done.stderr and not CONTROL, f"it failed otherwise: {said!r}")
            return
        time.sleep(10)
        start(rig)
        time.sleep(4)
        need(rig.starts() == {"a": 1}, f"the left job never ran, though the command exited with 0: {said!r}")


def case_a_keyed_job_is_left_again_for_longer():
    job = ["submit", "w", "reagent", "tag=a", "--key", "FC1", "--leave"]
    check(job, [*job, "--ttl", "7d"])


def case_a_keyless_sheet_is_left_after_a_plain_try():
    check(["batch", "sheet.csv", "--wait", "1s"], ["batch", "sheet.csv", "--leave"], may_refuse=True)


main(globals())

"""A sound task that puts back its own checkpoint succeeds with no setting. CONTROL=1 gives it `rewinds`."""

from rig import *

SCRIPT = "echo 1 > state; sleep 3; cp -p state saved; sleep 3; echo 22 > state; sleep 3; cp -p saved state; sleep 3"


def case_a_copy_with_its_time():
    with Rig() as rig:
        task = shell_task("fit", SCRIPT, more="rewinds = true" if os.environ.get("CONTROL") else "")
        rig.add_worker("w", rig.add_user(), tasks=task)
        job = rig.job("run", "w", "fit")
        need(job["state"] == "succeeded", f"the sound task is {job['state']}: {job['note']}")


main(globals())

"""A disk is full for longer than a reagent's timeout. Needs root. CONTROL=1 leaves room on it."""

from outside import own_disk
from rig import *


def case_a_task_that_only_logs():
    with Rig() as rig:
        disk = rig.small_disk(100)
        script = f"echo FC1 >> {rig.counter}; until [ -e {rig.lab}/go ]; do sleep 0.05; done; seq 1000000"
        task = shell_task("seq", script, more='require_key = true\ntimeout = "10s"')
        rig.add_worker("w", rig.add_user(), under=disk, tasks=task)
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the run")
        if os.environ.get("CONTROL") != "1":
            own_disk.fill_with(disk / "filler")
        (rig.lab / "go").touch()
        time.sleep(12)
        (disk / "filler").unlink(missing_ok=True)
        job = rig.job("wait", "w/FC1", "--wait", "30s")
        need(job["state"] == "succeeded", f"FC1 has {job['state']}: {job['note']}")


main(globals())

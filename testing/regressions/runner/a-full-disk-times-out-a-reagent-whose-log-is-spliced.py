"""A reagent's log passes through a filter that uses splice(2), as `pv` does. The disk is full for a while. Needs root.

With CONTROL=1 the filter reads and writes.
"""

from outside import own_disk
from steps import *

STEP = "os.write(1, os.read(0, 65536))" if os.environ.get("CONTROL") == "1" else "os.splice(0, 1, 65536)"


def case_its_timeout_stands_still():
    with Rig() as rig:
        disk, go = rig.small_disk(100), rig.lab / "go"
        (rig.lab / "filter.py").write_text(f"import os\nwhile {STEP}: pass\n")
        driver = "for cycle in $(seq 300); do echo cycle $cycle; sleep 0.002; done; seq 400000"
        script = f"echo FC1 >> {rig.counter}; (until [ -e {go} ]; do sleep 0.05; done; {driver}) | python3 {rig.lab}/filter.py; echo A > reads"
        task = shell_task("seq", script, more='require_key = true\ntimeout = "15s"')
        rig.add_worker("w", rig.add_user(), under=disk, tasks=task)
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the run")
        began = time.monotonic()

        def is_full():
            ballast = os.listdir(disk / "w/ballast")
            own_disk.fill_with(disk / "filler")
            return not ballast

        until(is_full, "a full disk")
        expect_set_up(time.monotonic() < began + 8, "the disk filled too slowly")
        go.touch()
        time.sleep(began + 18 - time.monotonic())
        (disk / "filler").unlink()
        job = rig.job("wait", "w/FC1", "--wait", "30s")
        need(job["state"] == "succeeded", f"FC1 is {job['state']}: {job.get('reason')}, {job['note']}")


main(globals())

"""A pipeline's step takes a folder of many files, and with it the inodes that a run with a `reserve` needs. The control's has one."""

from rig import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_steps_files_leave_a_run_its_inodes():
    with Rig() as rig:
        disk = rig.small_disk(800)
        subprocess.run(["mount", "-o", "remount,nr_inodes=10000", disk], check=True)
        wait = f"until [ -e {rig.lab}/go ]; do sleep 0.1; done"
        script = f"set -e; echo run >> {rig.counter}; {wait}; for i in $(seq 3000); do echo $i > $i.bcl; done"
        tasks = shell_task("cycles", script, more='require_key = true\nreserve = "120MiB"')
        tasks += shell_task("count", f"echo count >> {rig.counter}; sleep 20", "reads")
        owner = rig.add_user()
        rig.add_worker("w", owner, under=disk, tasks=tasks)
        split = f"mkdir reads; for i in $(seq {8000 if TRIGGER else 1}); do echo ACGT > reads/$i; done"
        rig.add_worker("v", owner, tasks=shell_task("split", split))
        rig.cli("run", "v", "split", "--key", "S")
        rig.cli("submit", "w", "cycles", "--key", "FC1")
        until(rig.starts, "the start")
        rig.cli("submit", "w", "count", "reads=sealrun://v/S/reads")
        # Holding that job back is right too.
        with contextlib.suppress(SystemExit):
            until(lambda: rig.starts()["count"], "", 15)
        (rig.lab / "go").touch()
        job = rig.job("wait", "w/FC1", "--wait", "50s")
        need(job["state"] == "succeeded", f"the run is {job['state']}: {job['stderr']!r}")


main(globals())

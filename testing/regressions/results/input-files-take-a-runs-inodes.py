"""Inputs of many files take the inodes that a run with a `reserve` needs. The control sends one file."""

from rig import *

TRIGGER = not os.environ.get("CONTROL")


def case_inputs_leave_a_run_its_inodes():
    with Rig() as rig:
        disk = rig.small_disk(800)
        subprocess.run(["mount", "-o", "remount,nr_inodes=10000", disk], check=True)
        wait = f"until [ -e {rig.lab}/go ]; do sleep 0.1; done"
        script = f"set -e; echo run >> {rig.counter}; {wait}; for i in $(seq 3000); do echo $i > $i.bcl; done"
        tasks = shell_task("cycles", script, more='require_key = true\nreserve = "120MiB"')
        tasks += shell_task("count", f"echo count >> {rig.counter}; sleep 20", "reads")
        rig.add_worker("w", rig.add_user(), under=disk, tasks=tasks)
        (rig.dir / "reads").mkdir()
        for name in range(8000 if TRIGGER else 1):
            (rig.dir / "reads" / str(name)).write_text("ACGT")
        rig.cli("submit", "w", "cycles", "--key", "FC1")
        until(rig.starts, "the start")
        rig.cli("submit", "w", "count", "reads=reads")
        # Holding that job back is right too.
        with contextlib.suppress(SystemExit):
            until(lambda: rig.starts()["count"], "", 15)
        (rig.lab / "go").touch()
        job = rig.job("wait", "w/FC1", "--wait", "50s")
        need(job["state"] == "succeeded", f"the run is {job['state']}: {job['stderr']!r}")


main(globals())

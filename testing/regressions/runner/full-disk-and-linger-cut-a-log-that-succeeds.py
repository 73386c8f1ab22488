"""The disk is full for 45 s while a process that the task left prints its result. The task has `linger`. Needs root."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_full_disk_loses_no_output_of_a_job_that_succeeds():
    with Rig() as rig:
        disk = rig.small_disk(400)
        script = f"(touch {rig.lab}/began; sleep 2; seq 1000000) &"
        rig.add_worker(
            "w", rig.add_user(), under=disk, tasks=shell_task("report", script, more='linger = "40s"')
        )
        rig.cli("submit", "w", "report", "--key", "R1")
        until((rig.lab / "began").exists, "the start")
        if not CONTROL:
            # Another program takes whatever room there is.
            with open(disk / "filler", "wb", 0) as filler:
                end = time.monotonic() + 45
                while time.monotonic() < end:
                    try:
                        filler.write(bytes(1 << 20))
                    except OSError:
                        time.sleep(0.01)
            (disk / "filler").unlink()
        job = rig.job("fetch", "w/R1", "--out", "got", "--wait", "40s")
        need(job["state"] in ("succeeded", "failed"), f"{job}")
        lines = (rig.dir / "got/stdout").read_text().count("\n")
        need(
            lines == 1000000 or job["state"] != "succeeded",
            f"it succeeded with {lines} of 1000000 lines: {job.get('note')}",
        )
        return f"{job['state']} with {lines} lines"


main(globals())

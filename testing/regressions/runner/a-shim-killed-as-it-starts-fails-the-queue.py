"""Jobs that are only queued outlast a few seconds in which the kernel kills each new shim for lack of memory.
SIGKILL stands in for that. CONTROL=1 kills only the shims that are there at first."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 12


def kill_shims(worker):
    for children in Path(f"/proc/{worker}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for shim in children.read_text().split():
                os.kill(int(shim), signal.SIGKILL)


def case_queued_jobs_wait_for_memory():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        at, worker = ("--dir", rig.folders["w"]), rig.processes["w"].pid
        rig.cli("run", "w", "spend", "tag=warm")
        rig.cli("worker", "pause", *at)
        for row in range(ROWS):
            rig.cli("submit", "w", "spend", f"tag=S{row}", "--key", f"S{row}")
        kill_shims(worker)
        time.sleep(1)
        rig.spawn("resume", "worker", "resume", *at)
        end = time.monotonic() + 4
        while not CONTROL and time.monotonic() < end:
            kill_shims(worker)
        jobs = [rig.job("run", "w", "spend", f"tag=S{row}", "--key", f"S{row}") for row in range(ROWS)]
        # A shim that had already taken its job makes that `interrupted`, which is allowed.
        failed = [job["note"] for job in jobs if job["state"] == "failed" and "shim" in job["note"]]
        need(not failed, f"{len(failed)} of {ROWS} queued jobs failed for good, unstarted: {set(failed)}")


main(globals())

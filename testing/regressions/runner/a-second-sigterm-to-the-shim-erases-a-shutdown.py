"""A task and its shim are sent SIGTERM together. While the task parks its instrument, the shim alone gets
another, as from `pkill sealrun`. The control leaves the second signal out."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_run_that_a_shutdown_cut_short_is_no_success():
    with Rig() as rig:
        script = (
            f"trap 'sleep 22; exit 0' TERM; echo cycle1 > reads; sleep 600 & echo $PPID $$ $! > {rig.lab}/p; "
            f"mv {rig.lab}/p {rig.lab}/pids; wait $!; echo cycle2 >> reads"
        )
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more="require_key = true"))
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((rig.lab / "pids").exists, "the start")
        time.sleep(4)
        pids = [int(it) for it in (rig.lab / "pids").read_text().split()]
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
        time.sleep(15)
        if not CONTROL:
            os.kill(pids[0], signal.SIGTERM)
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "40s")
        reads = (rig.dir / "got/reads").read_text().split() if job["state"] == "succeeded" else None
        need(job["state"] == "interrupted", f"{job['state']} with {reads}, note {job.get('note')!r}")


main(globals())

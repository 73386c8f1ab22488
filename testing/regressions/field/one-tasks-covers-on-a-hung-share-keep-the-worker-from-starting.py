"""The share with an analysis's genome stops answering, and the worker restarts under a reagent's run.

Needs root and /dev/fuse. In the control the share hangs too, but the task does not cover it.
WHOLE=1 waits out the five minutes, and then calls a function that has nothing on the share.
"""

from volumes import *


def case_the_worker_serves_its_other_tasks():
    with Rig() as rig:
        (share := rig.lab / "share").mkdir()
        (share / "genome.fa").write_text(">1\nACGT\n")
        (rig.lab / "analysis.py").write_text("def run(): return 1\n")
        covers = "" if os.environ.get("CONTROL") else f'covers = ["{share}/genome.fa"]'
        local = f'python = "analysis:run"\ninterpreter = "{sys.executable}"\nenv.PYTHONPATH = "{rig.lab}"\n'
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("align", "true", more=covers) + f"[tasks.local]\n{local}"
        )
        rig.cli("submit", "w", "reagent", "tag=cell", "seconds=held", "--key", "cell")
        until(lambda: rig.starts()["cell"], "the start")
        server = silent_share(share)
        rig.mounts.append(share)
        try:
            rig.kill("w"), rig.start_worker("w")
            time.sleep(290 if os.environ.get("WHOLE") else 0)
            cancel = rig.job("cancel", "w/cell", "--wait", "70s")
            status = rig.cli("worker", "status", "--dir", "w", ok=False)
            need(
                cancel["state"] == "cancelled",
                f"70 s after a cancel the instrument's job is {cancel['state']}; the status says {status.stderr!r}",
            )
            job = rig.job("run", "w", "local", "--wait", "30s")
            need(job["state"] == "succeeded", f"the local function is {job['state']}: {job['note']}")
        finally:
            os.close(server)
            rig.let_end("cell")


main(globals())

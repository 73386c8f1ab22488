"""A folder in `hide` is removed while the worker runs. Later its one shim is killed, with jobs in the queue."""

import re

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_queued_jobs_run_after_a_shims_death():
    with Rig() as rig:
        (private := rig.lab / "private").mkdir()
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task(
                "long", f"echo $PPID > {rig.lab}/new; mv {rig.lab}/new {rig.lab}/shim; sleep 30"
            ),
        )
        rig.kill("w")
        config = rig.folders["w"] / "worker.toml"
        head, tasks = config.read_text().split("\n[tasks.spend]", 1)
        config.write_text(
            f'slots = 1\nhide = ["{private}"]\n'
            + re.sub(r"(?m)^(slots|hide) *=.*", "", head)
            + "\n[tasks.spend]"
            + tasks
        )
        rig.start_worker("w")
        rig.cli("submit", "w", "long", "--wait", "30s")
        until((rig.lab / "shim").exists, "the start")
        for number in range(5):
            rig.cli("submit", "w", "spend", f"tag=T{number}", "--key", f"K{number}")
        if not CONTROL:
            private.rmdir()
        os.kill(int((rig.lab / "shim").read_text()), signal.SIGKILL)
        jobs = [rig.job("wait", f"w/K{number}", "--wait", "15s") for number in range(5)]
        bad = [job for job in jobs if job["state"] != "succeeded"]
        need(not bad, f"{len(bad)} of 5 queued jobs: {bad and bad[0]['state']}, {bad and bad[0].get('note')}")


main(globals())

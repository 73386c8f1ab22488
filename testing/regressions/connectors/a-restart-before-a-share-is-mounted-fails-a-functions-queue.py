"""A worker restarts a moment before the folder with its programs is back, as before a share is mounted.

No job is started until it is back. In the control it never goes.
"""

from approved import *


def case_the_queue_runs_or_waits():
    with Rig() as rig:
        (share := rig.lab / "share").mkdir()
        (share / "tiles.py").write_text("def run(): return 1")
        (share / "tool").write_text("#!/bin/sh\n")
        (share / "tool").chmod(0o755)
        tasks = f'[tasks.tool]\ncommand = ["{share}/tool"]\n'
        tasks += f'[tasks.tile]\npython = "tiles:run"\ninterpreter = "{sys.executable}"\nenv.PYTHONPATH = "{share}"\n'
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        rig.cli("worker", "pause", "--dir", "w")
        keys = {f"{task}{number}": task for task in ("tool", "tile") for number in range(5)}
        for key, task in keys.items():
            rig.cli("submit", "w", task, "--key", key)
        rig.kill("w")
        if not CONTROL:
            share.rename(rig.lab / "unmounted")
        rig.start_worker("w")
        rig.cli("submit", "w", "spend", "tag=up", "--wait", "60s")
        if not CONTROL:
            (rig.lab / "unmounted").rename(share)
        rig.cli("worker", "resume", "--dir", "w")
        keys["later"] = "tile"
        rig.cli("run", "w", "tile", "--key", "later", "--wait", "20s", ok=False)
        failed = {
            key: job["note"] for key in keys if (job := rig.job("status", f"w/{key}"))["state"] == "failed"
        }
        need(not failed, f"{list(failed)} failed, although the module is there: {set(failed.values())}")


main(globals())

"""Restores of a part of a running job's folders, from a backup of the run folder."""

import os
import subprocess
import time

from rig import Rig, copy_live, need, shell_task, until

CONTROL = bool(os.environ.get("CONTROL"))
# A task's first step, its second, and its whole result.
APPEND = "echo 1 > reads", "echo 2 >> reads", {"reads": "1\n2\n"}
REWRITE = "echo 0000 > counts", "echo 1234 > counts", {"counts": "1234\n"}
DELETE = "echo bad > tile1; echo ok > tile2", "rm tile1", {"tile2": "ok\n"}


def is_noticed(
    restore: str, steps: tuple[str, str, dict[str, str]], pause: float = 0.2, more: str = ""
) -> None:
    """`restore` runs in the run folder after the second step. `$OLD` is that folder after the first."""
    first, second, whole = steps
    with Rig() as rig:
        lab, jobs, old = rig.lab, rig.dir / "w.jobs", rig.dir / "backup"
        wait = [f"touch {lab}/at{n}; until [ -e {lab}/go{n} ]; do sleep 0.05; done" for n in (0, 1)]
        script = f"set -e; {first}; {wait[0]}; {second}; {wait[1]}"
        rig.add_worker(
            "w", rig.add_user(), tasks=shell_task("seq", script, more=f"require_key = true\n{more}")
        )
        rig.cli("submit", "w", "seq", "--key", "FC1")
        until((lab / "at0").exists, "the first step")
        time.sleep(1.5)
        copy_live("rsync", "-a", f"{jobs}/", old)
        time.sleep(2)
        (lab / "go0").touch()
        until((lab / "at1").exists, "the second step")
        time.sleep(pause)
        if not CONTROL:
            subprocess.run(["sh", "-ec", f"OLD={old}; JOB=$(echo work/*/*); {restore}"], cwd=jobs, check=True)
        time.sleep(2)
        (lab / "go1").touch()
        job = rig.job("fetch", "w/FC1", "--out", "got", "--wait", "30s")
        files = {it.name: it.read_text() for it in (rig.dir / "got").iterdir()}
        right = "succeeded" if files == whole else "interrupted"
        need(job["state"] == right, f"{job['state']} with {files}: {job.get('note')}")

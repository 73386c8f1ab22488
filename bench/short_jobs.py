#!/usr/bin/env python3
"""Times sheets of trivial jobs on one worker: with no files, with a small result, and with a small input too.

SEALRUN_BIN=target/release/sealrun bench/short_jobs.py [--jobs 5000]

It prints each sheet's rate, and the CPU time for a job in the worker, its shims and their tasks.
"""

import argparse
import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "testing/regressions"))
from rig import Rig, need

TASKS = """
[tasks.no-files]
command = ["sh", "-c", "echo $0", "{n}"]
params.n.type = "int"

[tasks.result]
command = ["sh", "-c", "echo $0; echo $0 >result", "{n}"]
params.n.type = "int"

[tasks.input-and-result]
command = ["sh", "-c", "read n <$0; echo $n; echo $n >result", "{n}"]
params.n.type = "file"
"""


def cpu_ms(worker: int) -> tuple[float, float, float]:
    """So far, of the worker, its shims and their tasks."""

    def own_and_childrens(pid: int | str) -> tuple[float, float]:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()
        times = [int(ticks) * 1000 / os.sysconf("SC_CLK_TCK") for ticks in fields[11:15]]
        return sum(times[:2]), sum(times[2:])

    runner = next(it for it in Path(f"/proc/{worker}/task").iterdir() if is_named(it, "runner"))
    lists = [runner / "children", Path(f"/proc/{worker}/task/{worker}/children")]
    shims = [own_and_childrens(pid) for it in lists for pid in it.read_text().split()]
    return own_and_childrens(worker)[0], sum(it[0] for it in shims), sum(it[1] for it in shims)


def is_named(thread: Path, name: str) -> bool:
    try:
        return (thread / "comm").read_text().strip() == name
    except OSError:
        return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=5000)
    count = parser.parse_args().jobs
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=TASKS)
        for number in range(count):
            (rig.dir / f"{number}.txt").write_text(f"{number}\n")
        for task, suffix in [("no-files", ""), ("result", ""), ("input-and-result", ".txt")]:
            rows = ["worker,task,n", *(f"w,{task},{number}{suffix}" for number in range(count))]
            sheet = rig.sheet(rows, f"{task}.csv")
            before, began = cpu_ms(rig.processes["w"].pid), time.monotonic()
            lines = rig.cli("batch", sheet).stdout.splitlines()
            seconds, after = time.monotonic() - began, cpu_ms(rig.processes["w"].pid)
            need([json.loads(it)["state"] for it in lines] == ["succeeded"] * count, "not all succeeded")
            used = [f"{(now - then) / count:.2f}" for then, now in zip(before, after, strict=True)]
            print(f"{task}: {count / seconds:.0f} jobs/s; worker, shims, tasks: {', '.join(used)} ms")


if __name__ == "__main__":
    main()

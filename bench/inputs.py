#!/usr/bin/env python3
"""Times jobs with input files, on three nodes of this machine. SEALRUN_BIN names the program.

Usage: bench/inputs.py [ROUND_TRIP_MS]. Each job checks its input's length.
"""

import os
import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "testing" / "regressions"))

from rig import Line, Rig, need, shell_task

MB = 1_000_000
TASKS = shell_task("size", 'wc -c < "$1"', "reads") + shell_task("both", 'wc -c < "$1"', "reads", "ref")
TASKS += shell_task("count", 'ls "$1" | wc -l', "reads")


def write(path: Path, size: int) -> None:
    with open(path, "wb") as file:
        for start in range(0, size, 16 * MB):
            file.write(os.urandom(min(16 * MB, size - start)))
        os.fsync(file.fileno())


def timed_ms(rig: Rig, *words: str) -> tuple[float, str]:
    began = time.monotonic()
    done = rig.cli(*words)
    return (time.monotonic() - began) * 1000, done.stdout


def single(rig: Rig, size: int, repeats: int) -> float:
    times = []
    for _ in range(repeats):
        write(rig.dir / "reads", size)
        took, said = timed_ms(rig, "run", "w", "size", "reads=reads")
        need(int(said) == size, f"the task counted {said}")
        times.append(took)
    return statistics.median(times)


def sheet(rig: Rig, name: str, rows: int, size: int, reference: int = 0) -> float:
    write(rig.dir / "ref", reference)
    for row in range(rows):
        write(rig.dir / f"{name}{row}", size)
    head, tail = ("worker,key,reads,task,ref", "both,ref") if reference else ("worker,key,reads,task", "size")
    lines = [head, *(f"w,{name}{row},{name}{row},{tail}" for row in range(rows))]
    (rig.dir / f"{name}.csv").write_text("\n".join(lines) + "\n")
    return timed_ms(rig, "batch", f"{name}.csv")[0]


def folder(rig: Rig, files: int) -> float:
    (rig.dir / "many").mkdir()
    for number in range(files):
        (rig.dir / "many" / str(number)).write_bytes(os.urandom(20_000))
    took, said = timed_ms(rig, "run", "w", "count", "reads=many")
    need(int(said) == files, f"the task counted {said}")
    return took


def main() -> None:
    rtt_s = float(sys.argv[1]) / 1000 if sys.argv[1:] else 0
    with Rig(relays=3) as rig:
        laptop, bench = (Line(rig, rtt_s=rtt_s).urls if rtt_s else None for _ in range(2))
        rig.add_worker("w", rig.add_user(urls=laptop), urls=bench, tasks=TASKS)
        single(rig, 200_000, 2)
        times = {
            "200 kB": single(rig, 200_000, 15),
            "2 MB": single(rig, 2 * MB, 9),
            "20 MB": single(rig, 20 * MB, 5),
            "300 rows of 200 kB": sheet(rig, "A", 300, 200_000),
            "24 rows that share 40 MB": sheet(rig, "B", 24, 200_000, 40 * MB),
            "2,000 files of 20 kB": folder(rig, 2000),
        }
        if not rtt_s:
            times["300 MB"] = single(rig, 300 * MB, 1)
    print("; ".join(f"{name}: {took:.0f} ms" for name, took in times.items()))


if __name__ == "__main__":
    main()

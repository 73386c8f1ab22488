#!/usr/bin/env python3
"""Times a host's chores on three real nodes, while every worker is off. Each lasts until the all-clear.

It takes fixed ports, as the regression scripts do, so give it a network namespace of its own.
SEALRUN_BIN=target/release/sealrun bench/chores.py [--workers 3500] [--jobs 1] [--result-bytes 4096]
"""

import argparse
import shutil
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "testing/regressions"))
import chores

# Longer than mirrors wait for a worker, so that no chore's time includes that wait by chance.
REST_S = 20


def add_absent_worker(rig: chores.RebootRig, owner: str, name: str, args: argparse.Namespace) -> None:
    folder, home = rig.dir / name, shutil.copytree(rig.dir / "alice", rig.dir / f"home-{name}")
    address = rig.cli("worker", "init", "--dir", folder, *rig.relay_flags(None), "--owner", owner).stdout
    with open(folder / "worker.toml", "a") as config:
        config.write(rig.counted_tasks(1))
    rig.start_worker(name)
    rig.cli("add", name, address.strip(), user=home.name)
    rows = "".join(f"{name}-{job},{name}-{job},{args.result_bytes}\n" for job in range(args.jobs))
    (home / "jobs.csv").write_text(f"key,tag,bytes\n{rows}")
    rig.cli("batch", "--worker", name, "--task", "reagent", home / "jobs.csv", user=home.name)
    rig.off(name, reboot=True)
    for path in (folder, home, f"{folder}.jobs"):
        shutil.rmtree(path, ignore_errors=True)


def cut_power(rig: chores.RebootRig) -> None:
    for node in range(3):
        rig.kill(f"relay{node}")
        shutil.rmtree(rig.dir / f"ram/relay{node}")
    chores.each(rig.start_relay, range(3))


def measure(rig: chores.RebootRig, name: str, chore: Callable[[], object]) -> None:
    chores.until(lambda: chores.is_all_clear(rig), "the all-clear", 600)
    time.sleep(REST_S)
    chore()
    began = time.monotonic()
    chores.until(lambda: chores.is_all_clear(rig), f"the all-clear after {name}", 600)
    print(f"{name}: {time.monotonic() - began:.1f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=3500)
    parser.add_argument("--jobs", type=int, default=1, help="for each worker")
    parser.add_argument("--result-bytes", type=int, default=4096)
    args = parser.parse_args()
    with chores.RebootRig(relays=3) as rig, ThreadPoolExecutor(8) as pool:
        owner, names = rig.add_user(), (f"w{index}" for index in range(args.workers))
        list(pool.map(lambda name: add_absent_worker(rig, owner, name, args), names))
        for node in range(3):
            measure(rig, "a reboot", lambda node=node: chores.reboot_node(rig, node))
            measure(rig, "a new disk", lambda node=node: chores.replace_disk(rig, node))
            measure(rig, "a power cut", lambda: cut_power(rig))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times calls of Python functions on three real nodes, beside other ways to run them.

SEALRUN_BIN=target/release/sealrun bench/functions.py [--slots 32] [--rounds 3] tiles|calls|single…

It needs NumPy and the sealrun package. `calls` also needs `dask[distributed]` and `parsl`. Each run
prints its seconds, and the CPU seconds of the whole machine, so nothing else should be running.
"""

import argparse
import concurrent.futures
import importlib
import multiprocessing
import os
import statistics
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy
import sealrun

sys.path.insert(0, str(Path(__file__).parents[1] / "testing/regressions"))
from pools import make_pool
from rig import Rig, need

MEMBERS = 8
MODULES = {
    "tiles": """
import pathlib, time, numpy

def spin(seconds):
    end = time.process_time() + seconds
    while time.process_time() < end:
        sum(range(1000))

spin(0.7)

def total(tile):
    spin(0.1)
    return int((numpy.load(tile) if isinstance(tile, pathlib.Path) else tile).sum())
""",
    "calls": "def same(number): return number",
}


def tasks(rig: Rig) -> str:
    for name, text in MODULES.items():
        (rig.lab / f"{name}.py").write_text(text)
    os.environ["PYTHONPATH"] = os.pathsep.join([str(rig.lab), *sys.path])
    sys.path.insert(0, str(rig.lab))
    common = f'interpreter = "{sys.executable}"\nenv.PYTHONPATH = "{rig.lab}"\n'
    return (
        f'[tasks.total]\npython = "tiles:total"\n{common}params.tile = {{ type = "file" }}\n'
        f'[tasks.same]\npython = "calls:same"\n{common}params.number = {{ type = "int" }}\n'
        '[tasks.true]\ncommand = ["true"]\n'
    )


def one_worker(rig: Rig, slots: int) -> sealrun.Executor:
    rig.add_worker("w", rig.add_user(), tasks=tasks(rig))
    settings = rig.dir / "w/worker.toml"
    settings.write_text(f"slots = {slots}\n{settings.read_text()}")
    rig.kill("w"), rig.start_worker("w"), rig.cli("tasks", "w")
    return sealrun.Executor("w", home=rig.dir / "alice")


def busy_seconds() -> float:
    user, nice, system, _, _, *interrupts = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + sum(interrupts)) / os.sysconf("SC_CLK_TCK")


def timed(name: str, work: Callable[[], Iterable[object]], expected: list[int]) -> None:
    began, busy = time.monotonic(), busy_seconds()
    need(list(work()) == expected, f"{name} gave wrong values")
    seconds, cpu = time.monotonic() - began, busy_seconds() - busy
    print(f"{name}: {seconds:.2f} s, {cpu:.1f} s of CPU, {len(expected) / seconds:.0f} a second", flush=True)


def total(tile: numpy.ndarray) -> object:
    """Imports in the process that calls it, as a worker does."""
    return importlib.import_module("tiles").total(tile)


def same(number: int) -> int:
    return number


def tiles(args: argparse.Namespace) -> None:
    arrays = [numpy.full((64, 64), number) for number in range(args.tiles)]
    expected = [64 * 64 * number for number in range(args.tiles)]
    with Rig(relays=3) as rig:
        with one_worker(rig, args.slots) as executor:
            timed("tiles, sealrun", lambda: executor.map("total", ({"tile": it} for it in arrays)), expected)
        with concurrent.futures.ProcessPoolExecutor(args.slots, multiprocessing.get_context("fork")) as pool:
            timed("tiles, concurrent.futures", lambda: pool.map(total, arrays), expected)


def calls(args: argparse.Namespace) -> None:
    """Each system has started its processes and answered a few calls before it is timed."""
    import distributed
    import parsl

    numbers, few = list(range(args.calls)), range(4 * args.slots)
    with Rig(relays=3) as rig:
        make_pool(rig, [args.slots // MEMBERS] * MEMBERS, tasks(rig))
        with sealrun.Executor("cpu", home=rig.dir / "alice") as executor:
            list(executor.map("same", ({"number": it} for it in few)))
            timed("calls, sealrun", lambda: executor.map("same", ({"number": it} for it in numbers)), numbers)
        size = {"n_workers": MEMBERS, "threads_per_worker": args.slots // MEMBERS}
        with distributed.Client(**size, dashboard_address=None, silence_logs=50) as dask:
            dask.gather(dask.map(same, few, pure=False))
            timed("calls, Dask", lambda: dask.gather(dask.map(same, numbers, pure=False)), numbers)
        blocks = parsl.providers.LocalProvider(init_blocks=MEMBERS, min_blocks=MEMBERS, max_blocks=MEMBERS)
        htex = parsl.HighThroughputExecutor(
            address="127.0.0.1", max_workers_per_node=args.slots // MEMBERS, provider=blocks
        )
        with parsl.load(parsl.Config(executors=[htex], run_dir=str(rig.lab / "parsl"))):
            app = parsl.python_app(same)
            while len(htex.connected_managers()) < MEMBERS:
                time.sleep(0.1)
            concurrent.futures.wait([app(it) for it in few])
            timed("calls, Parsl", lambda: [it.result() for it in [app(n) for n in numbers]], numbers)


def single(args: argparse.Namespace) -> None:
    with Rig(relays=3) as rig, one_worker(rig, args.slots) as executor:
        waits: dict[str, list[float]] = {"same": [], "true": []}
        for number in range(300):
            for task, params in (("same", {"number": number}), ("true", {})):
                began = time.monotonic()
                need(executor.submit(task, **params).result() == params.get("number"), "a wrong value")
                waits[task].append((time.monotonic() - began) * 1000)
                time.sleep(0.005)
    function, command = (statistics.median(it) for it in waits.values())
    print(f"single, median: a function {function:.2f} ms, a command {command:.2f} ms", flush=True)


def main() -> None:
    parts = {part.__name__: part for part in (tiles, calls, single)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="+", choices=parts)
    for name, default in {"slots": os.cpu_count(), "rounds": 3, "tiles": 5000, "calls": 20_000}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    for name in args.parts * args.rounds:
        parts[name](args)


if __name__ == "__main__":
    main()

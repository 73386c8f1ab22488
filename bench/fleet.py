#!/usr/bin/env python3
"""Times a fleet of real processes on loopback: three nodes with a token, and a tenth of the workers off.

bench/fleet.py target/release/sealrun [--people 150] [--workers 60]
"""

import argparse
import contextlib
import json
import os
import random
import socket
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

TASKS = "[tasks.hello]\ncommand = ['true']\n"
# Below those that Linux gives out, so that no socket takes one while its node is down.
UNGIVEN_PORTS = random.SystemRandom().sample(range(20_000, 30_000), 10_000)


class Site:
    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary, self.folder = binary.resolve(), folder
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.times: dict[str, list[float]] = defaultdict(list)

    def run(self, line: str, home: str = "admin", timed: str = "") -> str:
        began = time.monotonic()
        variables = {**os.environ, "SEALRUN_HOME": str(self.folder / home)}
        done = subprocess.run(
            [self.binary, *line.split()], cwd=self.folder, env=variables, capture_output=True, text=True
        )
        if done.returncode:
            raise RuntimeError(f"`{line[:40]}` exited with {done.returncode}: {done.stderr}")
        self.times[timed].append(time.monotonic() - began)
        return done.stdout.strip()

    def start(self, name: str, line: str) -> None:
        with open(self.folder / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                [self.binary, *line.split()], cwd=self.folder, stdout=log, stderr=log
            )

    def stop(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()


def retry(action: Callable[[], str]) -> str:
    for _ in range(100):
        try:
            return action()
        except RuntimeError:
            time.sleep(0.1)
    return action()


def free_port() -> int:
    while True:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port := UNGIVEN_PORTS.pop()))
            return port


def start_relay(site: Site) -> str:
    """Returns the options that lead to it."""
    nodes = [f"127.0.0.1:{free_port()}" for _ in range(3)]
    for index, node in enumerate(nodes):
        peers = " ".join(f"--peer ws://{other}" for other in nodes if other != node)
        site.start(f"relay{index}", f"relay --listen {node} --dir relay{index} {peers}")
    return " ".join(f"--relay ws://{node}" for node in nodes)


def measure(site: Site, people: int, workers: int) -> None:
    relay = start_relay(site)
    token = retry(lambda: site.run("relay token create --dir relay0 institute"))
    site.run(f"init {relay} --token {token}")
    site.run("fleet init core")
    names = [f"w{number:03}" for number in range(workers)]
    for name in names:
        ticket = site.run(f"fleet enrol {name}", timed="fleet enrol")
        site.run(f"worker init --dir {name} --fleet {ticket}", "workstation", timed="worker init --fleet")
        with open(site.folder / name / "worker.toml", "a") as settings:
            settings.write(TASKS)
        site.start(name, f"worker run --dir {name}")
    site.run("fleet status --wait 60s")
    off = names[1 : 1 + workers // 10]  # The first is the coordinator.
    on = [name for name in names if name not in off]
    for name in off:
        site.stop(name)
    for number in range(people):
        invitation = site.run(f"fleet invite p{number}", timed="fleet invite")
        site.run(f"join {invitation}", f"p{number}", timed="join")
        site.run(f"run {on[-1 - number % len(on)]} hello", f"p{number}", timed="first job")
    for number in range(10):
        said = site.run(f"fleet revoke p{number} --json", timed="fleet revoke")
        assert json.loads(said)["unconfirmed"] == off, said
        said = site.run("fleet status --json", timed="fleet status")
        assert json.loads(said)["unconfirmed"] == off, said
        site.run("workers", f"p{people - 1 - number}", timed="workers")
    for name in off:
        site.start(name, f"worker run --dir {name}")
    said = site.run("fleet status --json --wait 60s", timed="the rest start and confirm")
    rows = json.loads(said)["workers"]
    assert {row["users"] for row in rows} == {people - 10 + 1}, said
    print(f"largest journal: {max(row['journal']['bytes'] for row in rows)} bytes")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--people", type=int, default=150)
    parser.add_argument("--workers", type=int, default=60)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        site = Site(args.binary, Path(folder))
        try:
            measure(site, args.people, args.workers)
        finally:
            for name in list(site.processes):
                site.stop(name)
    for what, times in site.times.items():
        if what:
            median = statistics.median(times)
            print(f"{what:28} {len(times):4} runs, median {median:.3f} s, longest {max(times):.3f} s")


if __name__ == "__main__":
    main()

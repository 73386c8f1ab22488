"""Three nodes and their workers on loopback, run by whichever program is installed at the moment."""

import collections
import contextlib
import hashlib
import json
import os
import random
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

PATIENCE_S = 180
# Below those that Linux gives out, so that no socket takes one while its node is down.
UNGIVEN_PORTS = random.SystemRandom().sample(range(20_000, 30_000), 10_000)

# A job counts its start outside the worker, waits for any gate, and notes the hash of what it leaves.
TASKS = """
[tasks.use]
command = ["sh", "-ec", '''echo "$0" >> {lab}/starts; echo "began $0"; sleep 0.02
while [ -e "{lab}/$0.hold" ]; do sleep 0.1; done
head -c "$1" /dev/urandom | tee data | sha256sum > "{lab}/$0.sum"; echo "ended $0"; exit "$2"''',
  "{{tag}}", "{{bytes}}", "{{code}}"]
params.tag = {{ type = "string" }}
params.bytes = {{ type = "int", default = 2000 }}
params.code = {{ type = "int", default = 0 }}

[tasks.reagent]
command = ["sh", "-ec", 'echo "$0" >> {lab}/starts; echo "$0"', "{{tag}}"]
params.tag = {{ type = "string" }}
require_key = true

[tasks.copy]
command = ["sh", "-ec", 'echo "$0" >> {lab}/starts; tee data < "$1" | sha256sum > "{lab}/$0.sum"',
  "{{tag}}", "{{input}}"]
params.tag = {{ type = "string" }}
params.input = {{ type = "file" }}
"""


class Failure(Exception):
    """The upgrade broke a promise."""


def expect(holds: object, what: str) -> None:
    if not holds:
        raise Failure(what)


def wait_until(what: str, is_so: Callable[[], object]) -> None:
    give_up_at = time.monotonic() + PATIENCE_S
    while not is_so():
        expect(time.monotonic() < give_up_at, f"gave up waiting until {what}")
        time.sleep(0.05)


def free_port() -> int:
    while True:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port := UNGIVEN_PORTS.pop()))
            return port


class Cluster:
    def __init__(self, folder: Path, program: Path) -> None:
        self.folder, self.program = folder, program
        self.lab = folder / "instrument"
        self.lab.mkdir()
        (self.lab / "starts").touch()
        self.urls = [f"ws://127.0.0.1:{free_port()}" for _ in range(3)]
        self.relay_flags = " ".join(f"--relay {url}" for url in self.urls)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.variables: dict[str, str] = {}

    @contextlib.contextmanager
    def using(self, program: Path, **variables: str) -> Iterator[None]:
        before = self.program, self.variables
        self.program, self.variables = program, variables
        yield
        self.program, self.variables = before

    def environment(self, home: str) -> dict[str, str]:
        return {**os.environ, "SEALRUN_HOME": str(self.folder / home), **self.variables}

    def attempt(self, home: str, line: str) -> subprocess.CompletedProcess[str]:
        command, env = [str(self.program), *line.split()], self.environment(home)
        return subprocess.run(
            command, env=env, cwd=self.folder, capture_output=True, text=True, timeout=2 * PATIENCE_S
        )

    def run(self, home: str, line: str, code: int = 0) -> str:
        ran = self.attempt(home, line)
        expect(ran.returncode == code, f"{home}: `{line}` exited with {ran.returncode}: {ran.stderr[-600:]}")
        return ran.stdout.strip()

    def job(self, home: str, line: str, code: int = 0) -> dict[str, Any]:
        job: dict[str, Any] = json.loads(self.run(home, f"{line} --json", code))
        return job

    def spawn(self, name: str, line: str, home: str = "nobody") -> None:
        with (self.folder / f"{name}.log").open("ab") as log:
            command, env = [str(self.program), *line.split()], self.environment(home)
            self.processes[name] = subprocess.Popen(command, env=env, cwd=self.folder, stdout=log, stderr=log)

    def stop(self, name: str, how: signal.Signals = signal.SIGTERM) -> None:
        self.processes[name].send_signal(how)
        self.processes[name].wait(PATIENCE_S)
        del self.processes[name]

    def close(self) -> None:
        for gate in self.lab.glob("*.hold"):
            gate.unlink()
        for name in list(self.processes):
            self.stop(name, signal.SIGKILL)

    def start_nodes(self) -> None:
        for index in range(len(self.urls)):
            self.start_node(index)

    def start_node(self, index: int) -> None:
        url = self.urls[index]
        peers = " ".join(f"--peer {other}" for other in self.urls if other != url)
        self.spawn(f"node{index}", f"relay --listen {url.removeprefix('ws://')} --dir node{index} {peers}")

    def is_ready(self, index: int) -> bool:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(f"http{self.urls[index][2:]}/readyz", timeout=5):
            return True
        return False

    def stop_nodes(self, how: signal.Signals) -> None:
        for index in range(len(self.urls)):
            self.stop(f"node{index}", how)

    def add_tasks(self, worker: str) -> None:
        with (self.folder / worker / "worker.toml").open("a") as settings:
            settings.write(TASKS.format(lab=self.lab))

    def start_worker(self, worker: str) -> None:
        self.spawn(worker, f"worker run --dir {worker}")

    def starts(self) -> collections.Counter[str]:
        return collections.Counter((self.lab / "starts").read_text().split())

    def has_started(self, tag: str) -> bool:
        return tag in self.starts()

    def gate(self, tag: str) -> Path:
        return self.lab / f"{tag}.hold"

    def expect_whole(self, tag: str, folder: str) -> None:
        digest = hashlib.sha256((self.folder / folder / "data").read_bytes()).hexdigest()
        expect((self.lab / f"{tag}.sum").read_text().startswith(digest), f"{folder} is not what {tag} left")

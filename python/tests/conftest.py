"""One real cluster for all tests, and a new user for each."""

from __future__ import annotations

import json
import os
import socket
import subprocess
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import pytest

import sealrun

TASKS = """
# Counts its start in $1, then runs the shell text $2.
[tasks.script]
description = "Runs what a test says"
command = ["/bin/sh", "-c", 'echo started >> "$1"; eval "$2"', "sh", "{counter}", "{text}"]
params.counter = { type = "string" }
params.text = { type = "string" }

[tasks.single]
command = ["/bin/sh", "-c", 'echo started >> "$1"; eval "$2"', "sh", "{counter}", "{text}"]
params.counter = { type = "string" }
params.text = { type = "string" }
slots = 1

[tasks.copy]
command = ["/bin/sh", "-c", 'echo copied; cp -r "$1" "$SEALRUN_OUT"', "sh", "{input}"]
params.input = { type = "file" }

[tasks.join]
command = ["cat", "{parts}"]
params.parts = { type = "file", many = true }

[tasks.typed]
command = ["echo", "{cycles}", "{paired}"]
params.cycles = { type = "int" }
params.paired = { type = "bool" }
"""


@dataclass
class Cluster:
    binary: str
    pid: int
    worker_dir: str

    @property
    def worker_pid(self) -> int:
        """The cluster starts its worker again if a test kills it."""
        lists = Path(f"/proc/{self.pid}/task").glob("*/children")
        pids = [int(pid) for each in lists for pid in each.read_text().split()]
        return next(pid for pid in pids if "\0worker\0" in Path(f"/proc/{pid}/cmdline").read_text())

    def cli(self, *args: str, home: Path | None = None) -> str:
        env = {**os.environ, "SEALRUN_HOME": str(home or Path(self.worker_dir, "../client"))}
        return subprocess.check_output([self.binary, *args], env=env, text=True).strip()

    def enrol(self, home: Path) -> None:
        name = uuid.uuid4().hex
        invitation = self.cli("worker", "invite", "--dir", self.worker_dir, name)
        self.cli("join", invitation, "lab", home=home)


@dataclass
class Script:
    """Parameters for the task `script`, and how often it has started."""

    counter: Path

    def __call__(self, text: str) -> dict[str, str]:
        return {"counter": str(self.counter), "text": text}

    @property
    def starts(self) -> int:
        return len(self.counter.read_text().split()) if self.counter.exists() else 0


@contextmanager
def cut_off(home: Path) -> Iterator[sealrun.Client]:
    """A client whose relay refuses every connection."""
    settings = home / "relays.json"
    real = settings.read_text()
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        url = f"ws://127.0.0.1:{unused.getsockname()[1]}"
        settings.write_text(json.dumps({"version": 1, "relays": [url]}))
        with sealrun.Client(home) as client:
            settings.write_text(real)
            yield client


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    binary, folder = os.environ.get("SEALRUN_BIN", "sealrun"), tmp_path_factory.mktemp("cluster")
    command = [binary, "cluster", "up", "--json", "--dir", str(folder), "--workers", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            ready = json.loads(process.stdout.readline())
            cluster = Cluster(binary, process.pid, ready["workers"][0]["dir"])
            with Path(cluster.worker_dir, "worker.toml").open("a") as settings:
                settings.write(TASKS)
            cluster.cli("worker", "reload", "--dir", cluster.worker_dir)
            yield cluster
        finally:
            process.terminate()


@pytest.fixture
def home(cluster: Cluster, tmp_path: Path) -> Path:
    cluster.enrol(tmp_path / "home")
    return tmp_path / "home"


@pytest.fixture
def client(home: Path) -> Iterator[sealrun.Client]:
    with sealrun.Client(home) as client:
        yield client


@pytest.fixture
def script(tmp_path: Path) -> Script:
    return Script(tmp_path / "counter")

"""A Linux cluster for all tests, and for each a Windows user who reaches it through a proxy."""

from __future__ import annotations

import asyncio
import json
import os
import ssl
import subprocess
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest

# Only a hang takes this long.
LIMIT_SECONDS = 180

TASKS = """
[tasks.script]
command = ["/bin/bash", "-ec", 'cd "$SEALRUN_OUT"; eval "$0"', "{text}"]
params.text = { type = "string" }

[tasks.copy]
command = ["/bin/sh", "-c", 'cp -r "$0" "$SEALRUN_OUT"', "{input}"]
params.input = { type = "file" }
"""


def eventually(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + LIMIT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.02)


def linux(*args: str | Path) -> str:
    command = [os.environ["SEALRUN_BIN"], *args]
    return subprocess.check_output(command, text=True, timeout=LIMIT_SECONDS).strip()


def windows_path(path: str | Path) -> str:
    return "Z:" + str(path).replace("/", "\\")


@dataclass
class Cluster:
    relay_url: str
    worker_dir: str
    worker_address: str
    certificate: Path


class Proxy:
    """Ends TLS in front of the relay, and passes the client no more than `allowed` bytes in all."""

    def __init__(self, cluster: Cluster) -> None:
        self.allowed, self.passed = float("inf"), 0
        self._relay, self._is_closed = urlsplit(cluster.relay_url), False
        self._port = 0
        self._thread = threading.Thread(target=asyncio.run, args=[self._serve(cluster.certificate)])
        self._thread.start()
        eventually(lambda: self._port)
        self.url = f"wss://127.0.0.1:{self._port}"

    def close(self) -> None:
        self._is_closed = True
        self._thread.join()

    async def _serve(self, certificate: Path) -> None:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(certificate, certificate.with_suffix(".key"))
        server = await asyncio.start_server(self._connect, "127.0.0.1", 0, ssl=tls)
        self._port = server.sockets[0].getsockname()[1]
        while not self._is_closed:
            await asyncio.sleep(0.02)
        server.close()

    async def _connect(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        back, forth = await asyncio.open_connection(self._relay.hostname, self._relay.port)
        with suppress(asyncio.CancelledError):
            await asyncio.gather(self._copy(reader, forth, False), self._copy(back, writer, True))

    async def _copy(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_counted: bool
    ) -> None:
        with suppress(OSError):
            while (data := await reader.read(1 << 16)) and not writer.is_closing():
                while is_counted and self.passed >= self.allowed:
                    await asyncio.sleep(0.02)
                self.passed += len(data) if is_counted else 0
                writer.write(data)
                await writer.drain()
        writer.transport.abort()


@dataclass
class Laptop:
    """Runs Windows programs in `folder`, with the home in `folder/home`."""

    folder: Path
    proxy: Proxy
    started: list[subprocess.Popen[str]] = field(default_factory=list)

    def start(self, *args: str, program: str = "SEALRUN_EXE") -> subprocess.Popen[str]:
        env = {
            **os.environ,
            "LD_PRELOAD": os.environ["WINE_PRELOAD"],
            "SEALRUN_HOME": windows_path(self.folder / "home"),
            "PYTHONPATH": windows_path(os.environ["WINDOWS_PACKAGES"]),
        }
        command, pipe = ["wine", os.environ[program], *args], subprocess.PIPE
        process = subprocess.Popen(
            command, cwd=self.folder, env=env, stdin=pipe, stdout=pipe, stderr=pipe, text=True
        )
        self.started.append(process)
        return process

    def finish(self, process: subprocess.Popen[str], code: int = 0) -> tuple[str, str]:
        stdout, stderr = process.communicate(timeout=LIMIT_SECONDS)
        assert process.returncode == code, f"exit code {process.returncode}\n{stderr}\n{stdout[-2000:]}"
        return stdout, stderr

    def run(self, *args: str, code: int = 0) -> str:
        return self.finish(self.start(*args), code)[0]

    def json(self, *args: str, code: int = 0) -> Any:  # noqa: ANN401
        return json.loads(self.run(*args, "--json", code=code))


@pytest.fixture(scope="session")
def wine() -> Iterator[None]:
    """Starts Wine's services first, or they would inherit a command's pipes and keep them open."""
    # This fails only if a run that was cut short has left them running.
    subprocess.run(["wineserver", "--persistent"], check=False)
    try:
        quiet = subprocess.DEVNULL
        subprocess.run(["wineboot"], stdout=quiet, stderr=quiet, check=True, timeout=LIMIT_SECONDS)
        yield
    finally:
        subprocess.run(["wineserver", "--kill"], check=False)
        subprocess.run(["wineserver", "--wait"], check=False)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("cluster")
    request = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=relay "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE "
        "-keyout relay.key -out relay.pem"
    )
    subprocess.run(request.split(), cwd=folder, check=True, capture_output=True)
    command = [os.environ["SEALRUN_BIN"], "cluster", "up", "--open", "--json", "--dir", str(folder / "up")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            ready = json.loads(process.stdout.readline())
            worker = ready["workers"][0]["dir"]
            with Path(worker, "worker.toml").open("a") as settings:
                settings.write(TASKS)
            linux("worker", "reload", "--dir", worker)
            address = linux("worker", "address", "--dir", worker)
            yield Cluster(ready["relays"][0]["url"], worker, address, folder / "relay.pem")
        finally:
            process.terminate()


@pytest.fixture
def laptop(wine: None, cluster: Cluster, tmp_path: Path) -> Iterator[Laptop]:
    laptop = Laptop(tmp_path, Proxy(cluster))
    try:
        ca = windows_path(cluster.certificate)
        address = laptop.run("init", "--relay", laptop.proxy.url, "--ca", ca).strip()
        linux("worker", "allow", "--dir", cluster.worker_dir, uuid.uuid4().hex, address)
        laptop.run("add", "lab", cluster.worker_address)
        yield laptop
    finally:
        for process in laptop.started:
            print(process.args, "exit code", process.poll())
            process.kill()
            process.wait()
        laptop.proxy.close()

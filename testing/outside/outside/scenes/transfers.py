"""Large inputs and results, each broken off half way. A meter counts the bytes on one party's line."""

import hashlib
import os
import socket
import subprocess
import threading
from contextlib import suppress
from pathlib import Path

from ..daemon import until
from ..record import Json
from ..site import environment, sealrun
from .rig import Person, Rig

# What one break may cost, by transfers.md and the sockets' buffers, beside 5% for framing.
LOST_BYTES = 32 << 20


class Meter:
    """Forwards connections to nodes, and holds them once `limit` bytes have passed in either direction."""

    def __init__(self, rig: Rig, limit: int) -> None:
        self.passed, self._limit, self._rig = 0, limit, rig
        self._lock, self._lifted = threading.Lock(), threading.Event()
        rig.stack.callback(self.lift)

    def front(self, node: str) -> str:
        """The HOST:PORT that leads to this node through the meter."""
        server = self._rig.stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        threading.Thread(target=self._accept, args=[server, node], daemon=True).start()
        return f"127.0.0.1:{server.getsockname()[1]}"

    def watch(self, person: Person) -> None:
        sealrun("init", f"--relay=ws://{self.front(self._rig.nodes[0])}", home=person.client.home)

    def expect_resumed(self, rule: int, what: str, size: int) -> None:
        allowed = size * 1.05 + max(LOST_BYTES, size // 40)
        self._rig.expect(
            rule, f"{what} resumes", size < self.passed < allowed, f"{self.passed / size:.3f} times"
        )

    def is_holding(self) -> bool:
        return self.passed >= self._limit

    def lift(self) -> None:
        self._lifted.set()

    def _accept(self, server: socket.socket, node: str) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(target=self._join, args=[server.accept()[0], node], daemon=True).start()

    def _join(self, client: socket.socket, address: str) -> None:
        host, port = address.split(":")
        with suppress(OSError), client, socket.create_connection((host, int(port))) as node:
            back = threading.Thread(target=self._copy, args=[node, client], daemon=True)
            back.start()
            self._copy(client, node)
            back.join()

    def _copy(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            while data := source.recv(1 << 20):
                if self.is_holding():
                    self._lifted.wait()
                sink.sendall(data)
                with self._lock:
                    self.passed += len(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def large_transfers(rig: Rig) -> None:
    worker, size = rig.set_up(), rig.large_bytes
    reads, out = rig.folder / "reads", rig.folder / "out"
    with reads.open("wb") as file:
        for _ in range(size >> 20):
            file.write(os.urandom(1 << 20))

    def break_and_repeat(rule: int, what: str, *args: str) -> Json:
        """Half way, the command, the worker's process and every node are killed."""
        person = rig.person()
        meter, command = Meter(rig, size // 2), [*args, "--wait=10m"]
        meter.watch(person)
        quiet, env = subprocess.DEVNULL, environment(person.client.home)
        with subprocess.Popen(["sealrun", *command], env=env, stdout=quiet, stderr=quiet) as process:
            try:
                until(f"half of {what}", meter.is_holding)
            finally:
                process.kill()
        for daemon in [worker, *rig.relays]:
            daemon.kill(shims=False)
        meter.lift()
        for daemon in [worker, *rig.relays]:
            daemon.start()
        job = person.call(*command)
        rig.expect_job(rule, f"{what} finishes after a break", job, state="succeeded", code=0)
        meter.expect_resumed(rule, what, size)
        return job

    job = break_and_repeat(58, "an upload", "run", "w0", "with-input", "tag=in", f"input={reads}", "--key=in")
    rig.expect(58, "the task reads the input as it was", _sha256(reads) in job["stdout"], job)
    reads.unlink()
    rig.person().run("out", f"bytes={size}")
    break_and_repeat(38, "a download", "fetch", "w0/out", f"--out={out}")
    is_whole = (out / "data").stat().st_size == size and _sha256(out / "data") in (out / "stdout").read_text()
    rig.expect(38, "the saved file is the one that the task wrote", is_whole)
    (out / "data").unlink()


def result_on_its_way(rig: Rig) -> None:
    """The relay restarts when half of a result has left its worker. One holder's node is back last."""
    rig.start_relay()
    rig.prepare()
    size, config = rig.large_bytes, rig.site.folder / "workers" / "w0" / "worker.toml"
    meter = Meter(rig, size // 2)
    for node in rig.nodes:
        config.write_text(config.read_text().replace(node, meter.front(node)))
    rig.start_worker("w0")
    rig.enrol("w0")
    user = rig.person()
    user.submit("out", f"bytes={size}")
    until("half of a result", meter.is_holding)
    *others, late = sorted(rig.relays, key=lambda relay: _blob_bytes(relay.folder))
    for relay in rig.relays:
        relay.kill()
    meter.lift()
    for relay in others:
        relay.start()
    rig.person().run("small")  # The worker is back in touch, and has a quorum.
    late.start()
    rig.expect_job(38, "a result is stored after the relay's restart", user.wait("w0/out"), state="succeeded")
    meter.expect_resumed(38, "its way to the mirrors", size)


def _blob_bytes(folder: Path) -> int:
    return sum(path.stat().st_blocks * 512 for path in folder.glob("mirror/blobs/**/*"))


def _sha256(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


SCENES = [large_transfers, result_on_its_way]

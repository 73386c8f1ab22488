"""A background process that can be killed, paused, and started again on another disk."""

import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .disks import copy_folder
from .site import CommandFailed, sealrun

PATIENCE_SECONDS = 90
# Below those that Linux gives out, so that no outgoing connection takes a dead node's port.
_UNGIVEN_PORTS = random.SystemRandom().sample(range(10_000, 30_000), 20_000)


@dataclass
class Daemon:
    """`folder` is its disk. Its backup is kept beside that."""

    command: list[str]
    folder: Path
    log: Path
    env: dict[str, str] = field(default_factory=dict)  # Beside this process's own.
    given_up: set[str] = field(default_factory=set)  # The mirrors that its owner has declared dead.

    def __post_init__(self) -> None:
        self.crashes: list[float] = []  # When it lost its children or its disk.

    def start(self) -> None:
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | self.env
            )

    def stop(self) -> None:
        self.process.terminate()
        until("a daemon to stop", lambda: self.process.poll() is not None, step=0.01)

    def kill(self, shims: bool | None = None) -> None:
        """With `shims`, or half of the time, its children die too, as they would with its machine."""
        if self.process.poll() is None and (random.random() < 0.5 if shims is None else shims):
            self.process.send_signal(signal.SIGSTOP)
            self.crashes.append(time.time())
            for children in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
                with suppress(OSError):
                    for child in children.read_text().split():
                        os.kill(int(child), signal.SIGKILL)
        self.process.kill()
        self.process.wait()

    def pause(self, seconds: float) -> None:
        with self.paused():
            time.sleep(seconds)

    @contextmanager
    def paused(self) -> Iterator[None]:
        # Its other threads run on until the one that got the signal has had a turn.
        def has_stopped() -> bool:
            self.process.send_signal(signal.SIGSTOP)
            with suppress(ChildProcessError):
                states = os.WSTOPPED | os.WEXITED | os.WNOHANG | os.WNOWAIT
                return os.waitid(os.P_PID, self.process.pid, states) is not None
            return True

        try:
            until("a daemon to freeze", has_stopped, step=0.001)
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)

    def back_up(self) -> None:
        """Copies the disk as a crash would leave it, but for the files of tasks that carry on."""
        with self.paused():
            copy_folder(self.folder, self.folder.with_suffix(".old"))

    def wipe(self) -> None:
        self.kill()
        self.crashes.append(time.time())
        # Renamed first, because a dead worker's shims may still be writing there.
        for folder in [self.folder, *self.folder.parent.glob(f"{self.folder.name}.jobs")]:
            lost = folder.rename(folder.with_suffix(f".lost{time.time_ns()}"))
            shutil.rmtree(lost, ignore_errors=True)

    def roll_back(self) -> None:
        self.wipe()
        self.folder.with_suffix(".old").rename(self.folder)

    def status(self) -> dict[str, Any]:
        """What a worker says of itself, or nothing if it does not answer."""
        try:
            return dict(json.loads(sealrun("worker", "status", "--dir", self.folder, "--json")))
        except CommandFailed:
            return {}

    @contextmanager
    def giving_up_silent_mirrors(self) -> Iterator[None]:
        """Its owner declares them dead whenever the worker says that its old or new disk needs them."""

        def follow_the_advice() -> None:
            while not is_over.wait(0.2):
                journal = self.status().get("journal", {})
                if "this worker's disk is new" in (journal.get("waiting_for") or ""):
                    for address in re.findall(r"sr1\w+", journal["waiting_for"]):
                        with suppress(CommandFailed):  # A recovery may have ended meanwhile.
                            sealrun("worker", "mirrors", "--dir", self.folder, "--declare-dead", address)
                            self.given_up.add(address)

        is_over, owner = threading.Event(), threading.Thread(target=follow_the_advice)
        owner.start()
        try:
            yield
        finally:
            is_over.set()
            owner.join()

    def take_back_mirrors(self) -> None:
        if self.given_up:
            self.stop()
            sealrun("worker", "release", "--dir", self.folder)
            self.given_up.clear()
            self.start()

    def is_mirrored(self, mirrors: int = 3, level: bool = False) -> bool:
        """Whether this worker serves, with that many mirrors that answer and, if asked, do not lag."""
        if not (status := self.status()):
            return False
        members = [mirror for mirror in status["journal"]["mirrors"] if mirror["role"] == "member"]
        answering = sum(m["state"] == "answering" and not (level and m["lag"]) for m in members)
        seats = {mirror["address"] for mirror in members} | self.given_up
        return status["state"] == "serving" and (len(seats), answering) == (3, mirrors)


def until(what: str, condition: Callable[[], bool], step: float = 0.2) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise CommandFailed(f"waited {PATIENCE_SECONDS} s for {what}")
        time.sleep(step)


def free_ports(count: int) -> list[int]:
    """Never one twice, since scenes run side by side, and a port looks free while its node is down."""
    ports: list[int] = []
    while len(ports) < count:
        with socket.socket() as probe, suppress(OSError):
            # A child that another thread is just starting keeps the probe open a little longer.
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            probe.bind(("127.0.0.1", port := _UNGIVEN_PORTS.pop()))
            ports.append(port)
    return ports

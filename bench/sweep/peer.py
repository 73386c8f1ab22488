"""What the peers share: their exchange with `sealrun-lab --peer`, and a private network with a delay."""

import collections
import dataclasses
import fcntl
import json
import multiprocessing
import os
import select
import socket
import struct
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Protocol

PEERS = Path(os.environ.get("PEERS", "target/peers")).resolve()
NEAR, FAR = "192.0.2.1", "192.0.2.2"
# The kernel ends everything that a command under this has started, when that command ends.
CONTAINED = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


@dataclasses.dataclass
class Plan:
    dir: str
    slots: list[int]
    jobs: list[list[str]]
    rtt_ms: int


class Scheduler(Protocol):
    def run(self) -> list[int]:
        """Submits every job and waits for all. Returns those that did not succeed."""

    def take(self, action: str, machine: int) -> None:
        """Shuts a machine down, cuts its power or boots it."""


def serve(start: Callable[[Plan], Scheduler]) -> None:
    if not PEERS.is_dir():
        sys.exit(f"{PEERS} is missing: make it with bench/sweep/fetch-peers.sh, or set PEERS")
    if os.getpid() != 1:
        os.execvp("unshare", [*CONTAINED, "--net", "--uts", sys.executable, *sys.argv])
    # The schedulers print on standard output too.
    answers = os.fdopen(os.dup(1), "w", buffering=1)
    os.dup2(2, 1)
    plan = Plan(**json.loads(input()))
    make_network(plan.rtt_ms)
    scheduler = start(plan)

    def run() -> None:
        try:
            print(json.dumps(scheduler.run()), file=answers)
        except Exception:
            traceback.print_exc()
            os._exit(1)

    print(json.dumps("ready"), file=answers)
    for message in map(json.loads, sys.stdin):
        if message == "go":
            threading.Thread(target=run, daemon=True).start()
        else:
            scheduler.take(message["action"], message["machine"])
    os._exit(0)


def make_network(rtt_ms: int) -> None:
    """Names this host by an address at which it reaches itself, with that round trip."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", b"line", IFF_TUN | IFF_NO_PI))
    subprocess.run(["ip", "address", "add", f"{NEAR}/24", "dev", "line"], check=True)
    subprocess.run(["ip", "link", "set", "line", "mtu", "65000", "txqueuelen", "10000", "up"], check=True)
    multiprocessing.get_context("fork").Process(
        target=reflect, args=(tunnel, rtt_ms / 2000), daemon=True
    ).start()
    socket.sethostname(FAR if rtt_ms else NEAR)


def reflect(tunnel: int, delay_s: float) -> None:
    """Sends each packet back later with its two addresses swapped, which changes no checksum."""
    held: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        if select.select([tunnel], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
            packet = os.read(tunnel, 1 << 16)
            if packet[0] >> 4 == 4:
                swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                held.append((time.monotonic() + delay_s, swapped))
        while held and held[0][0] <= time.monotonic():
            os.write(tunnel, held.popleft()[1])

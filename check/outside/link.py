"""A connection to one of the site's relay nodes, as docs/relay.md describes it."""

import random
import ssl
import time
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any

import cbor2
from blake3 import blake3
from websockets.sync.client import ClientConnection, connect

from . import wire
from .session import Identity

CHALLENGE, LOGIN, WELCOME, SEND, DELIVER, LOOKUP, KEYS = 0, 1, 2, 6, 7, 10, 11
# After this long a connection is given up, and the caller starts again on another.
PATIENCE_SECONDS = 3


class Link:
    def __init__(self, socket: ClientConnection, identity: Identity) -> None:
        self._socket = socket
        attempt = random.getrandbits(64)
        for head in self.heads():
            if head[0] == CHALLENGE:
                signature = identity.sign("sealrun/1/login", head[1] + b"\0")
                self.send(frame([LOGIN, [attempt, head[1], identity.key_proof, signature, 0]]))
            elif head[:2] == [WELCOME, attempt]:
                break

    def look_up(self, address: bytes) -> tuple[wire.Party, bytes]:
        """A party and its sealing key."""
        self.send(frame([LOOKUP, address]))
        keys = (head[1][:2] for head in self.heads() if head[0] == KEYS)
        parties = ((wire.Party(signing, blake3(sealing).digest()), sealing) for signing, sealing in keys)
        return next(found for found in parties if found[0].address == address)

    def send(self, data: bytes) -> None:
        self._socket.send(data)

    def heads(self) -> Iterator[list[Any]]:
        """The undamaged frames that come, until it raises `TimeoutError`. None on this lane has cargo."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            data = self._socket.recv(max(0, deadline - time.monotonic()), decode=False)
            if len(data) > 5 and data[0] == 1 and data[-4:] == _checksum(data[:-4]):
                yield cbor2.loads(data[1:-4])


@contextmanager
def dial(options: list[str], identity: Identity) -> Iterator[Link]:
    """Logs in at a random node of those in `options`, which are the relay options of `sealrun init`."""
    pairs = [option.split("=", 1) for option in options]
    url = random.choice([value for name, value in pairs if name == "--relay"])
    tls = _trusting(dict(pairs).get("--ca")) if url.startswith("wss:") else None
    with connect(
        url, ssl=tls, compression=None, proxy=None, open_timeout=PATIENCE_SECONDS, close_timeout=0.1
    ) as socket:
        yield Link(socket, identity)


def parcel(worker: bytes, envelope: bytes, version: int = 1) -> bytes:
    return frame([SEND, [[0, worker, 0], envelope]], version)


def frame(head: list[object], version: int = 1) -> bytes:
    data = wire.encode(head, version)
    return data + _checksum(data)


def _checksum(data: bytes) -> bytes:
    return zlib.crc32(data).to_bytes(4, "little")


@cache
def _trusting(authority: str | None) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=authority)

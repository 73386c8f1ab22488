"""A connection to one of the site's relay nodes, as docs/spec/relay.md describes it."""

import ipaddress
import os
import random
import socket
import ssl
import time
import zlib
from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import cache
from typing import Any

import cbor2
from blake3 import blake3
from websockets.client import ClientProtocol
from websockets.frames import Frame, Opcode
from websockets.protocol import State
from websockets.uri import WebSocketURI, parse_uri

from . import wire
from .session import Identity

CHALLENGE, LOGIN, WELCOME, SEND, DELIVER, LOOKUP, KEYS = 0, 1, 2, 6, 7, 10, 11
VERSION = 5
# After this long a connection is given up, and the caller starts again on another.
PATIENCE_SECONDS = 3
LOCAL_HEADER = "Sealrun-Local"


class WebSocket:
    """Used by one thread only.

    The library's own client reads on a second thread, and may close the socket under it. OpenSSL then writes
    its alert to whichever file has taken that descriptor, such as the outbox of the Python package.
    """

    def __init__(self, stream: socket.socket, uri: WebSocketURI) -> None:
        self._stream, self._protocol = stream, ClientProtocol(uri)
        self._frames: deque[Frame] = deque()
        request = self._protocol.connect()
        is_local = ipaddress.ip_address(stream.getpeername()[0]).is_loopback
        self.host = None if is_local else uri.host
        if is_local:
            request.headers[LOCAL_HEADER] = local_token()[0]
        self._protocol.send_request(request)
        self._flush()
        deadline = time.monotonic() + PATIENCE_SECONDS
        while self._protocol.state is not State.OPEN:
            self._read(deadline)

    def send(self, data: bytes) -> None:
        self._protocol.send_binary(data)
        self._flush()

    def receive(self, deadline: float) -> bytes:
        message = b""
        while True:
            while not self._frames:
                self._read(deadline)
            part = self._frames.popleft()
            if part.opcode in (Opcode.BINARY, Opcode.CONT):
                message += part.data
                if part.fin:
                    return message

    def _read(self, deadline: float) -> None:
        self._stream.settimeout(max(0.001, deadline - time.monotonic()))
        if not (data := self._stream.recv(1 << 16)):
            raise ConnectionResetError
        self._protocol.receive_data(data)
        if error := self._protocol.handshake_exc or self._protocol.parser_exc:
            raise ConnectionError from error
        self._frames += (event for event in self._protocol.events_received() if isinstance(event, Frame))
        self._flush()

    def _flush(self) -> None:
        self._stream.settimeout(PATIENCE_SECONDS)
        for data in self._protocol.data_to_send():
            self._stream.sendall(data)


class Link:
    def __init__(self, connection: WebSocket, identity: Identity) -> None:
        self._socket = connection
        attempt = random.getrandbits(64)
        for head in self.heads():
            if head[0] == CHALLENGE:
                host = connection.host
                signature = identity.sign("sealrun/1/login", head[1] + b"\0" + (host or "").encode())
                login = [attempt, head[1], identity.key_proof, signature, 0, None, None, VERSION]
                self.send(frame([LOGIN, [*login, None, None, host] if host else login]))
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
        """The undamaged frames that come, until it raises `TimeoutError`. None on this lane has data."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            data = self._socket.receive(deadline)
            if len(data) > 5 and data[0] == 1 and data[-4:] == _checksum(data[:-4]):
                yield cbor2.loads(data[1:-4])


@contextmanager
def dial(options: list[str], identity: Identity) -> Iterator[Link]:
    """Logs in at a random node of those in `options`, which are the relay options of `sealrun init`."""
    pairs = [option.split("=", 1) for option in options]
    uri = parse_uri(random.choice([value for name, value in pairs if name == "--relay"]))
    with ExitStack() as stack:
        stream = stack.enter_context(socket.create_connection((uri.host, uri.port), PATIENCE_SECONDS))
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        if uri.secure:
            tls = _trusting(dict(pairs).get("--ca"))
            stream = stack.enter_context(tls.wrap_socket(stream, server_hostname=uri.host))
        yield Link(WebSocket(stream, uri), identity)


@cache
def local_token() -> tuple[str, socket.socket]:
    """Shows a node with no tokens that this process is on its machine, for as long as the socket is open."""
    token, held = os.urandom(16).hex(), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    held.bind("\0sealrun-" + blake3(token.encode()).hexdigest()[:32])
    return token, held


def datagram(worker: bytes, envelope: bytes, version: int = 1) -> bytes:
    return frame([SEND, [[0, worker, 0], envelope]], version)


def frame(head: list[object], version: int = 1) -> bytes:
    data = wire.encode(head, version)
    return data + _checksum(data)


def _checksum(data: bytes) -> bytes:
    return zlib.crc32(data).to_bytes(4, "little")


@cache
def _trusting(authority: str | None) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=authority)

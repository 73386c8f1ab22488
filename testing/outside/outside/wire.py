"""Signed requests and statements, read as docs/spec/protocol.md describes them."""

import io
from dataclasses import dataclass
from typing import Any

import cbor2
from bech32m.codecs import Encoding, bech32_encode, convertbits
from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

REQUEST = "sealrun/1/request"
STATEMENT = "sealrun/1/statement"
ACCEPTED, ENDED, REFUSED = 0, 1, 2
VERDICTS = ["accepted", "ended", "refused", "unknown", "alias", "conflict", "expired", "held", "claimed"]
STATES = ["succeeded", "failed", "cancelled", "interrupted"]


class Rejected(Exception):
    """The bytes prove nothing. The text is one of the answers in docs/vectors.json, where one fits."""


@dataclass(frozen=True)
class Party:
    """A `KeyProof`: a signing key, and the hash of a sealing key."""

    signing: bytes
    sealing_hash: bytes

    @property
    def address(self) -> bytes:
        return labelled("sealrun/1/address", self.signing + self.sealing_hash)

    @property
    def text(self) -> str:
        return str(bech32_encode("sr", bytes(convertbits(self.address, 8, 5)), Encoding.BECH32M))


@dataclass(frozen=True)
class Request:
    job: bytes
    task: str
    params: dict[str, str]
    key: str | None
    inputs: list[Any] | None

    @property
    def content(self) -> bytes:
        inputs = None
        if self.inputs and self.inputs[0] == 0:
            inputs = labelled("sealrun/1/inline", self.inputs[1])
        elif self.inputs:
            inputs = labelled("sealrun/1/blob", encode(self.inputs[1][3]))
        params = dict(sorted(self.params.items()))
        return labelled("sealrun/1/content", encode([self.task, params, inputs]))


@dataclass(frozen=True)
class Statement:
    job: bytes
    time_ms: int
    verdict: list[Any]
    digest: bytes


def read_request(message: bytes, user: Party, worker: bytes) -> Request:
    job, body = _open(message, REQUEST, user)
    signer, addressee, _, _, _, _, task, params, key, inputs = _fields(decode(body), 8, 10)
    if signer != user.address:
        raise Rejected("wrong user")
    if addressee != worker:
        raise Rejected("wrong worker")
    if len(body) > 200 * 1024 or any(len(text.encode()) > 256 for text in (task, key or "")):
        raise Rejected("too large")
    return Request(job, task, params, key, inputs)


def read_statement(message: bytes, worker: Party) -> Statement:
    _, body = _open(message, STATEMENT, worker)
    job, time_ms, verdict = _fields(decode(body), 3, 3)
    return Statement(job, time_ms, verdict, blake3(encode(decode(message))).digest())


def read_party(message: bytes) -> Party:
    return Party(*_fields(decode(message), 2, 2))


def outcome_fields(statement: Statement) -> list[Any]:
    """`[state, started, exit code, note, output]` of an "ended" statement."""
    return _fields(statement.verdict[1], 4, 5)


def labelled(label: str, data: bytes) -> bytes:
    return blake3(label.encode() + b"\0" + data).digest()


def encode(item: object, version: int = 1) -> bytes:
    return bytes([version]) + cbor2.dumps(item)


def decode(message: bytes) -> Any:
    if message[:1] not in (b"\x01", b"\x05"):
        raise Rejected("unsupported version")
    stream = io.BytesIO(message[1:])
    try:
        item = cbor2.CBORDecoder(stream).decode()
    except cbor2.CBORDecodeError as error:
        raise Rejected("malformed") from error
    if stream.read(1):
        raise Rejected("malformed")
    return item


def _fields(item: Any, least: int, most: int) -> list[Any]:
    if not isinstance(item, list) or len(item) < least:
        raise Rejected("malformed")
    return (item + [None] * most)[:most]


def _open(message: bytes, label: str, signer: Party) -> tuple[bytes, bytes]:
    body, path, signature = _fields(decode(message), 3, 3)
    if len(path) > 8:
        raise Rejected("malformed")
    node = leaf = labelled(label, body)
    for sibling in path:
        node = labelled("sealrun/1/node", min(node, sibling) + max(node, sibling))
    try:
        # libsodium is strict in the way that the protocol asks.
        VerifyKey(signer.signing).verify(label.encode() + b"\0" + node, signature)
    except (BadSignatureError, TypeError, ValueError) as error:
        raise Rejected("bad signature") from error
    return leaf, body

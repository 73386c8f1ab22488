"""Identities and sealed sessions, as docs/spec/protocol.md describes them.

OpenSSL gives ML-KEM, X25519, HKDF and AES-GCM. HPKE's key schedule is written out, because the library's
HPKE cannot export a key.
"""

import hashlib
import hmac
import itertools
import os
import struct
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from bech32m.codecs import CHARSET, convertbits
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey, MLKEM768PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand
from nacl.signing import SigningKey

from . import wire

SESSION = "sealrun/1/session"
KEM = b"\x64\x7a"
SUITE = b"HPKE-v1HPKE" + KEM + b"\x00\x01\x00\x02"  # HKDF-SHA256 and AES-256-GCM.
COMBINER = bytes.fromhex("5c2e2f2f5e5c")


class Identity:
    def __init__(self, seed: bytes) -> None:
        self._signing = SigningKey(blake3(seed, derive_key_context="sealrun/1/signing").digest())
        material = blake3(seed, derive_key_context="sealrun/1/sealing").digest()
        secret = hashlib.shake_256(material + b"HPKE-v1KEM" + KEM + b"\0\x0dDeriveKeyPair\0\x20").digest(32)
        halves = hashlib.shake_256(secret).digest(96)
        lattice = MLKEM768PrivateKey.from_seed_bytes(halves[:64])
        curve = X25519PrivateKey.from_private_bytes(halves[64:])
        self.sealing = lattice.public_key().public_bytes_raw() + curve.public_key().public_bytes_raw()
        self.party = wire.Party(bytes(self._signing.verify_key), blake3(self.sealing).digest())
        self.key_proof = [self.party.signing, self.party.sealing_hash]

    @staticmethod
    def read(path: Path) -> "Identity":
        return Identity(from_text(path.read_text().split()[-1]))

    def sign(self, label: str, data: bytes) -> bytes:
        return self._signing.sign(label.encode() + b"\0" + data).signature


class Session:
    """The caller's side. Every call carries the opening, so each one can be replayed by itself."""

    def __init__(self, caller: Identity, worker: bytes, sealing: bytes) -> None:
        enc, self.key = _encapsulate(sealing)
        transcript = wire.labelled("sealrun/1/transcript", worker + enc)
        hello = wire.encode([caller.key_proof, caller.sign(SESSION, transcript)])
        self.id, self._opening = transcript[:16], [enc, _seal(self.key, b"opening", hello)]
        self._counters = itertools.count()

    def call(self, messages: Sequence[object], version: int = 1, sealed: bool = True) -> list[object]:
        counter, message = next(self._counters), wire.encode(messages, version)
        text = _seal(self.key, _associated(0, counter), message) if sealed else message
        return [0, [self.id, 0, counter, text], self._opening]


def open_reply(key: bytes, sealed: list[Any]) -> list[Any]:
    """The messages in a reply. Raises `InvalidTag` if it was altered."""
    _, instance, counter, text = sealed[:4]
    return list(
        wire.decode(_restore(AESGCM(key).decrypt(text[-12:], text[:-12], _associated(instance, counter))))
    )


def _restore(plain: bytes) -> bytes:
    """Follows the back-references, if it has any."""
    if plain[:1] != b"\xff":
        return plain
    message, *rest = wire.decode(b"\x01\x9f" + plain[1:] + b"\xff")
    for start, length, literal in zip(rest[::3], rest[1::3], rest[2::3], strict=True):
        message += message[start : start + length] + literal
    return bytes(message)


def from_text(text: str) -> bytes:
    """The bytes of an address or a key file."""
    return bytes(convertbits([CHARSET.index(c) for c in text.lower().rpartition("1")[2][:-6]], 5, 8, False))


def _encapsulate(sealing: bytes) -> tuple[bytes, bytes]:
    """`enc` and the exported key, by MLKEM768-X25519 in HPKE's base mode."""
    lattice_secret, lattice_text = MLKEM768PublicKey.from_public_bytes(sealing[:-32]).encapsulate()
    ephemeral = X25519PrivateKey.generate()
    curve_text = ephemeral.public_key().public_bytes_raw()
    curve_secret = ephemeral.exchange(X25519PublicKey.from_public_bytes(sealing[-32:]))
    shared = hashlib.sha3_256(lattice_secret + curve_secret + curve_text + sealing[-32:] + COMBINER)
    context = b"\0" + _extract(b"", b"psk_id_hash") + _extract(b"", b"info_hash" + SESSION.encode())
    exporter = _expand(_extract(shared.digest(), b"secret"), b"exp" + context)
    return lattice_text + curve_text, _expand(exporter, b"sec")


def _extract(salt: bytes, labelled: bytes) -> bytes:
    return hmac.digest(salt, SUITE + labelled, "sha256")


def _expand(secret: bytes, labelled: bytes) -> bytes:
    return HKDFExpand(SHA256(), 32, b"\0\x20" + SUITE + labelled).derive(secret)


def _seal(key: bytes, associated: bytes, message: bytes) -> bytes:
    nonce = os.urandom(12)
    return AESGCM(key).encrypt(nonce, message, associated) + nonce


def _associated(instance: int, counter: int) -> bytes:
    return struct.pack(">QQ32x", instance, counter)

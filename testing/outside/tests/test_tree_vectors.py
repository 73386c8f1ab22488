"""docs/tree-vectors.json is what docs/spec/trees.md says that it must be."""

import json
import struct
from pathlib import Path

import cbor2
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from outside import archive
from outside.wire import labelled

VECTORS = json.loads((Path(__file__).parents[3] / "docs" / "tree-vectors.json").read_text())
PAYLOAD = cbor2.loads(bytes.fromhex(VECTORS["payload"])[1:])


def keyed(key: bytes, label: str, data: bytes) -> bytes:
    return blake3(label.encode() + b"\0" + data, key=key).digest()


def test_the_segment_and_the_rows_follow_from_the_seed() -> None:
    maker, wrap, segments, (_, page), *_ = PAYLOAD[1]
    own = blake3(bytes.fromhex(VECTORS["worker_seed"]), derive_key_context="sealrun/1/segments").digest()
    secret = keyed(own, "result", bytes.fromhex(VECTORS["job"]))
    segment, table = b"", struct.pack(">Q", VECTORS["salt"])
    for chunk in map(bytes.fromhex, VECTORS["chunks"]):
        digest, place = blake3(chunk).digest(), struct.pack(">II", len(segment), len(chunk))
        key = keyed(secret, "chunk", digest)
        assert key not in page if chunk == b"deleted" else digest + key + bytes(2) + place in page
        segment += Cipher(algorithms.AES(key), modes.CTR(bytes(16))).encryptor().update(chunk)
        table += digest + place
    seed = keyed(secret, "seed", table)[:16]
    assert (wrap, segments) == (keyed(secret, "wrap", b""), [[seed, len(segment)]])

    key = labelled("sealrun/1/segment", wrap + maker + seed + struct.pack(">I", len(segment)))
    assert labelled("sealrun/1/segment-id", key)[:16].hex() == VECTORS["segment_id"]
    sealed = AESGCM(key).encrypt(bytes(12), segment, labelled("sealrun/1/blob-id", key)[:16])
    assert sealed.hex() == VECTORS["sealed_piece"]


def test_the_saved_folder_has_the_signed_content() -> None:
    files = {name: text.encode() for name, text in VECTORS["saved"].items()}
    stdout = files.pop("stdout")
    assert archive.tree_fingerprint(stdout, b"", files) == archive.signed_fingerprint(PAYLOAD)
    assert archive.tree_fingerprint(stdout[::-1], b"", files) != archive.signed_fingerprint(PAYLOAD)

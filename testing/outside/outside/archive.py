"""Archives, built and measured as docs/spec/transfers.md and trees.md describe them."""

import struct
from typing import Any

from blake3 import blake3

from .wire import labelled

CHUNK = 4 << 20
ALIGNED_FROM = 1 << 20
HEADER = struct.Struct(">BIQQ")


def parts(stdout: bytes, stderr: bytes, files: dict[str, bytes]) -> tuple[bytes, list[bytes]]:
    """The head and the contents of two streams and some plain, top-level files."""
    entries = sorted((name.encode(), data) for name, data in files.items())
    listing = b"".join(struct.pack(">BQH", 1, len(data), len(name)) + name for name, data in entries)
    head = HEADER.pack(1, len(listing), len(stdout), len(stderr)) + listing
    return head, [stdout, stderr, *(data for _, data in entries)]


def build(stdout: bytes, stderr: bytes, files: dict[str, bytes]) -> bytes:
    head, contents = parts(stdout, stderr, files)
    out = bytearray(head)
    for data in contents:
        if len(data) >= ALIGNED_FROM:
            out += bytes(-len(out) % 4096)
        out += data
    return bytes(out)


def small_stdout(archive: bytes) -> bytes:
    """The standard output in an archive that travels inside an outcome."""
    _, listing, length, _ = HEADER.unpack_from(archive)
    return archive[HEADER.size + listing :][:length]


def fingerprint(archive: bytes) -> list[str]:
    """Its length and chunk hashes: all that is needed to compare it with a signed payload."""
    view = memoryview(archive)
    return [str(len(view)), *(blake3(view[at : at + CHUNK]).hexdigest() for at in range(0, len(view), CHUNK))]


def tree_fingerprint(stdout: bytes, stderr: bytes, files: dict[str, bytes]) -> list[str]:
    """The length and the content that a tree of them has."""
    head, contents = parts(stdout, stderr, files)
    chunks = (data[at : at + CHUNK] for data in contents for at in range(0, len(data), CHUNK))
    hashes = b"".join(blake3(chunk).digest() for chunk in chunks)
    content = labelled("sealrun/1/tree", blake3(head).digest() + blake3(hashes).digest())
    return [str(len(build(stdout, stderr, files))), content.hex()]


def signed_fingerprint(payload: list[Any] | None) -> list[str]:
    if payload is None:
        return fingerprint(build(b"", b"", {}))
    if payload[0] == 0:
        return fingerprint(payload[1])
    if payload[0] == 2:
        content, length = payload[1][4:6]
        return [str(length), content.hex()]
    _, _, length, chunks = payload[1][:4]
    return [str(length), *(chunk.hex() for chunk in chunks)]

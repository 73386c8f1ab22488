"""The tempest's Python function, its task of large results, and the sums by which results are compared."""

import hashlib
import os
import random
import secrets
import sys
import time
from collections.abc import Mapping
from pathlib import Path

CALLS: list[str] = []  # No job may see another's.
MIB = 1 << 20
_NUMBERS = [f"{line:06}\n" for line in range(1, 4000)]


def text(nonce: str, file: int, lines: int) -> bytes:
    start = f"{nonce}.{file}."
    return (start + start.join(_NUMBERS[:lines])).encode()


def sha(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def sum_of(sums: Mapping[str, str]) -> str:
    return sha(repr(sorted(sums.items())).encode())[:24]


def sums_in(folder: Path) -> dict[str, str]:
    """Of the files that a task wrote."""
    sums = {}
    for path in folder.rglob("*"):
        name = str(path.relative_to(folder))
        if path.is_file() and not name.startswith(("stdout", "stderr", "sealrun-value", ".sealrun-")):
            with path.open("rb") as file:
                sums[name] = hashlib.file_digest(file, "sha256").hexdigest()
    return sums


def call(tag: str, lines: int, files: int, seconds: str, flaky: int, input: Path | None = None) -> object:
    nonce = _start(tag)
    if input:
        print(sha(input.read_bytes()))
    CALLS.append(tag)
    time.sleep(float(seconds))
    for file in range(1, files + 1):
        Path(f"f{file}").write_bytes(text(nonce, file, lines))
    if not files:
        sys.stderr.write(text(nonce, 0, lines).decode())
    _report("END", 0, "-")
    value = text(nonce, 9, lines)
    return [CALLS, nonce, value if lines % 2 else value.decode()]


def tree(tag: str, mib: int, seconds: float) -> None:
    """Writes over time, and then changes what may have left. Some zeros and holes are the task's own."""
    _start(tag)
    Path("lanes").mkdir()
    files = {"lanes/a": bytearray(), "lanes/b": bytearray(), "lanes/c": bytearray()}
    for _ in range(mib):
        name = random.choice(list(files))
        block = bytes(MIB) if random.random() < 0.1 else os.urandom(MIB - random.randrange(999))
        with open(name, "ab") as file:
            file.write(block) if any(block[:99]) else file.truncate(len(files[name]) + MIB)
        files[name] += block
        time.sleep(seconds / mib)
    with open("lanes/a", "ab"), open("lanes/a", "r+b") as head:
        files["lanes/a"][:4096] = block = os.urandom(4096)
        head.write(block)
    for number in range(random.choice([1, 300])):
        files[f"small{number}"] = bytearray(os.urandom(random.randrange(9000)))
        Path(f"small{number}").write_bytes(files[f"small{number}"])
    sums = {name: sha(bytes(data)) for name, data in files.items() if data}
    for name in files.keys() - sums.keys():
        Path(name).unlink(missing_ok=True)
    _report("END", 0, f"{sum_of(sums)},{sum_of({'lanes/a': sums['lanes/a']})}")


def _start(tag: str) -> str:
    nonce = secrets.token_hex(8)
    _report("START", tag, nonce, time.time(), os.getgid())
    print(tag, nonce, flush=True)
    return nonce


def _report(what: str, *words: object) -> None:
    with open(os.environ["COUNTER"], "a") as counter:
        counter.write(" ".join(map(str, [what, os.environ["SEALRUN_JOB_ID"], *words])) + "\n")


if __name__ == "__main__":
    tree(sys.argv[1], int(sys.argv[2]), float(sys.argv[3]))

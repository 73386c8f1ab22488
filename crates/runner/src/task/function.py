"""Calls a task's function. The worker's program carries this, and runs it with `python -c`.

Its arguments are `find TARGET`, which prints the module's file, or `call TARGET FILE COVERED…`. A call's
standard input is a file with its parameters, to which the value is added: see shim/function.rs.
"""

from __future__ import annotations

import importlib
import json
import os
import sys
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from importlib.util import find_spec
from pathlib import Path

# Every job would pay for importing `typing`.
TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import CodeType
    from typing import Any, NoReturn

# In a value, an object with this key stands for a file of the result.
MARK = "$sealrun"
TYPES: dict[str, Callable[[str], object]] = {
    "int": int,
    "float": float,
    "bool": lambda text: text == "true",
    "file": Path,
}
ENCODER = json.JSONEncoder(ensure_ascii=False, separators=(",", ":"))


class Unfit(Exception):
    """The module or its value breaks a rule, which the message explains."""


def find(target: str) -> str:
    """The module's file, if it has one. It imports no package on the way, as none is approved yet."""
    module = target.split(":")[0]
    top, *parts = module.split(".")
    spec: ModuleSpec | None = find_spec(top)
    for part in parts:
        spec = spec and PathFinder.find_spec(part, list(spec.submodule_search_locations or []))
    if spec is None:
        raise Unfit(f"{sys.executable} has no module {module}")
    file = getattr(spec.loader, "archive", spec.origin) if spec.has_location else ""
    return file or ""


def read_from_source(covered: list[Path]) -> None:
    """Python's cache misses an edit that keeps a file's length and second. The definition does not."""
    cached = SourceFileLoader.get_code

    def get_code(self: SourceFileLoader, fullname: str) -> CodeType | None:
        if any(map(Path(self.path).resolve().is_relative_to, covered)):
            return self.source_to_code(self.get_data(self.path), self.path)
        return cached(self, fullname)

    SourceFileLoader.get_code = get_code  # type: ignore[method-assign, assignment]


def load(target: str, approved: str) -> Callable[..., object]:
    if (file := find(target)) != approved:
        raise Unfit(
            f"{target} was not called, as Python now finds {file!r} in place of the approved {approved!r}; "
            "if that is meant, run `sealrun worker reload`"
        )
    os.environ.setdefault("OMP_NUM_THREADS", os.environ.get("SEALRUN_CPUS", "1"))
    module, name = target.split(":")
    function: Callable[..., object] = getattr(importlib.import_module(module), name)
    return function


def answer(function: Callable[..., object], call: dict[str, Any], file: int) -> None:
    keywords: dict[str, object] = {}
    texts = iter(call["texts"])
    for name, kind, count in call["params"]:
        parse = TYPES.get(kind, str)
        keywords[name] = parse(next(texts)) if count is None else [parse(next(texts)) for _ in range(count)]
    out, caller = call["out"], os.getpid()
    # The import may have left it, and the files that the function writes would be in no result.
    os.chdir(out)
    try:
        value = function(**keywords)
    except SystemExit as stop:
        if stop.code not in (None, 0):
            raise
        value = None
    # A process that the function forked may come back here too.
    if os.getpid() != caller:
        return
    text = ENCODER.encode(plain(value, out, [])).encode()
    if len(text) > call["most_bytes"]:
        with Path(out, "sealrun-value.json").open("xb") as long:
            long.write(text)
        text = json.dumps({MARK: "json", "file": "sealrun-value.json"}).encode()
    os.write(file, text)


def plain(value: Any, out: str, saved: list[str]) -> object:  # noqa: ANN401
    """Saves bytes and arrays as files. It refuses what JSON would change."""
    numpy = sys.modules.get("numpy")
    if numpy and isinstance(value, numpy.generic) and value.dtype.kind in "biuf":
        value = value.item()
    if isinstance(value, float) and value - value != 0:
        raise Unfit(f"the function returned {value}, which JSON cannot hold; an array can")
    if isinstance(value, int) and not -(2**63) <= value < 2**64:
        raise Unfit("the function returned a whole number of over 64 bits; return it as text")
    if value is None or isinstance(value, (str, int, float)):
        return value
    if isinstance(value, (list, tuple)):
        return [plain(item, out, saved) for item in value]
    if isinstance(value, dict):
        if MARK in value or not all(isinstance(key, str) for key in value):
            raise Unfit(f"the function returned a dict with a key that is not text, or is {MARK}")
        return {key: plain(item, out, saved) for key, item in value.items()}
    # A subclass, such as a masked array or one with units, would lose what it adds.
    is_array = numpy and type(value) in (numpy.ndarray, numpy.memmap)
    if not is_array and not isinstance(value, (bytes, bytearray)):
        raise Unfit(f"the function returned a {type(value).__name__}, which JSON cannot hold")
    kind = "npy" if is_array else "bin"
    saved.append(f"sealrun-value-{len(saved) + 1}.{kind}")
    with Path(out, saved[-1]).open("xb") as file:
        if numpy and is_array:
            numpy.save(file, value, allow_pickle=False)
        else:
            file.write(value)
    return {MARK: kind, "file": saved[-1]}


def fail(error: Exception) -> NoReturn:
    """Leaves as Python does after an exception: its threads, exit handlers and buffers all finish."""
    if isinstance(error, Unfit):
        sys.exit(f"sealrun: {error}")
    frames = error.__traceback__
    while frames and frames.tb_frame.f_globals is globals():
        frames = frames.tb_next
    sys.excepthook(type(error), error.with_traceback(frames), frames)
    sys.exit(1)


def main(mode: str, target: str, approved: str = "", *covered: str) -> None:
    del sys.argv[1:]
    # With `-c`, the working folder would come before every other module.
    sys.path[:] = filter(None, sys.path)
    if mode == "find":
        try:
            sys.stdout.buffer.write(b"\0" + os.fsencode(find(target)))
        except Unfit as error:
            sys.exit(str(error))
        return
    read_from_source([Path(it).resolve() for it in covered])
    file, null = os.dup(0), os.open(os.devnull, os.O_RDWR)
    os.dup2(null, 0)
    os.close(null)
    call = json.loads(os.pread(file, os.lseek(file, 0, os.SEEK_END), 0))
    # So that its logs can be followed, and a crash loses none.
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    try:
        answer(load(target, approved), call, file)
    except Exception as error:
        fail(error)


main(*sys.argv[1:])

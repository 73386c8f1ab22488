"""Bytes and arrays, which travel to and from a function as files. Nothing is pickled."""

from __future__ import annotations

import importlib
import json
import sys
from pathlib import Path
from typing import Any

from ._errors import Error

# In a value, an object with this key stands for a file of the result.
MARK = "$sealrun"


def as_file(value: object, stem: Path) -> Path | None:
    """Saves bytes or an array, as they are now. Anything else needs no file."""
    if isinstance(value, bytes | bytearray | memoryview):
        stem.with_suffix(".bin").write_bytes(value)
        return stem.with_suffix(".bin")
    numpy = sys.modules.get("numpy")
    # A subclass, such as a masked array or one with units, would lose what it adds.
    if numpy and type(value) in (numpy.ndarray, numpy.memmap):
        numpy.save(stem.with_suffix(".npy"), value, allow_pickle=False)
        return stem.with_suffix(".npy")
    return None


def has_files(value: Any) -> bool:
    if isinstance(value, dict):
        return MARK in value or any(map(has_files, value.values()))
    return isinstance(value, list) and any(map(has_files, value))


def restored(value: Any, folder: Path) -> Any:
    """With the files of a result that is saved in `folder` in place of their marks."""
    if isinstance(value, list):
        return [restored(item, folder) for item in value]
    if not isinstance(value, dict):
        return value
    if MARK not in value:
        return {key: restored(item, folder) for key, item in value.items()}
    # A worker must not have this machine read one of its own files.
    path = (folder / value["file"]).resolve()
    if path.parent != folder.resolve():
        raise Error(f"the job's value names {value['file']!r}, which is no file of its result")
    match value[MARK]:
        case "json":
            return restored(json.loads(path.read_bytes()), folder)
        case "npy":
            return importlib.import_module("numpy").load(path, allow_pickle=False)
        case "bin":
            return path.read_bytes()
    raise Error("the job's value needs a newer sealrun: upgrade it on this machine")

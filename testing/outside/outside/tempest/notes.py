"""The record, to which several processes append."""

import json
import os
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from .work import sha

Json = dict[str, Any]
OVER = ("succeeded", "failed", "cancelled", "interrupted")
FINAL = (*OVER, "refused", "conflict", "unknown")
FIELDS = """job key state started exit_code stdout outcome_digest receipt_digest ran_on worker note reason
expired deleted lost contradiction result_bytes delivered_bytes error"""


class Notes:
    def __init__(self, folder: Path) -> None:
        self._file = os.open(folder / "record", os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def add(self, event: str, **fields: object) -> None:
        line = json.dumps({"event": event, "at": time.time(), **fields}, default=str)
        os.write(self._file, f"\n{line}".encode())  # A killed writer's half line spoils no other.

    def answer(self, job: Mapping[str, Any], **more: object) -> None:
        fields = {name: job[name] for name in FIELDS.split() if job.get(name) is not None}
        if job.get("stderr"):
            fields["stderr"] = sha(job["stderr"].encode())[:24]
        self.add("answer", tag=(job.get("params") or {}).get("tag"), **fields, **more)

    def expect(self, rule: str, what: str, holds: object, seen: object = None) -> None:
        self.add("expect", rule=rule, what=what, holds=bool(holds), seen="" if holds else str(seen)[:1500])


def read(folder: Path) -> Iterator[Json]:
    with (folder / "record").open() as lines:
        yield from (json.loads(line) for line in lines if line.rstrip().endswith("}"))

"""Scenes: short stories that each have a relay, workers and users to themselves, and judge as they go."""

import sys
import time
import traceback
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from .. import checker, record
from . import (
    access,
    chores,
    claims,
    copies,
    custody,
    fleet,
    homes,
    host_storms,
    leaving,
    machine,
    mistakes,
    moves,
    pipelines,
    queue_storms,
    readers,
    retention,
    room,
    rush,
    storms,
    transfers,
    upkeep,
    weeks,
    withdrawals,
)
from .rig import Rig

Scene = Callable[[Rig], None]
# The longest come first.
MODULES = [
    chores,
    mistakes,
    rush,
    weeks,
    leaving,
    withdrawals,
    custody,
    claims,
    pipelines,
    transfers,
    fleet,
    moves,
    access,
    copies,
]
MODULES += [homes, machine, readers, retention, room, upkeep]
SCENES: dict[str, Scene] = {scene.__name__: scene for module in MODULES for scene in module.SCENES}
USUAL = list(SCENES)
# These search at random, so they are played only when they are named.
SCENES |= {scene.__name__: scene for module in (storms, host_storms, queue_storms) for scene in module.SCENES}
AT_ONCE = 8


def run(folder: Path, names: Sequence[str], large_bytes: int) -> checker.Report:
    def play(name: str) -> None:
        began = time.monotonic()
        with ExitStack() as stack:
            rig = Rig(folder / name, stack, large_bytes)
            try:
                SCENES[name](rig)
                rig.inspect()
            except Exception:  # Whatever stops a scene fails it, and the others still count.
                rig.expect(3, "the scene comes to its end", False, traceback.format_exc(limit=-4))
        print(f"{name}: {time.monotonic() - began:.0f} s", file=sys.stderr)

    with ThreadPoolExecutor(AT_ONCE) as pool:
        list(pool.map(play, names))
    return checker.check_scenes(record.events(folder / name / "record" for name in names))

"""Rule 94: while nothing is failing, no command is kept waiting."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator

from .record import Json
from .rules import Findings
from .timing import Span

STALL_SECONDS = 9  # Just under the shortest --wait of a load, and thrice its longest task.
RECOVERY_SECONDS = 5  # For which a fault still excuses a delay, once it is over.
JUDGED = "commands that began while nothing was failing"
CANCELS = "cancels under load, while nothing was failing"


def judge(commands: Iterable[Json], faults: Iterable[Span], tally: Counter[str]) -> Findings:
    calms = list(_between(faults))
    for command in commands:
        began, ended = command["at"] - command["seconds"], command["at"]
        waited = max(min(ended, end) - max(began, start) for start, end in calms)
        if waited >= STALL_SECONDS:
            yield "94 no stall", f"waited {waited:.1f} s while nothing was failing: {command}"
        if any(start <= began <= end - STALL_SECONDS for start, end in calms):
            tally[JUDGED] += 1
            # A repeat is answered from the journal, so it shows little.
            tally[CANCELS] += command["args"][0] == "cancel" and not command.get("final")


def _between(faults: Iterable[Span]) -> Iterator[Span]:
    start = -math.inf
    for began, ended in sorted(faults):
        if began > start:
            yield start, began
        start = max(start, ended + RECOVERY_SECONDS)
    yield start, math.inf

"""A slow command passes only for as long as a fault explains it."""

import pytest
from test_checker import SITE, honest, numbers

from outside import checker, stalls
from outside.timing import Span


def report(seconds: float, faults: list[Span], **more: object) -> checker.Report:
    """A cancel begins at 100 s. It gets its answer, and so does the last retry."""
    run = honest()
    run.command.update(args=["cancel"], code=11, at=100 + seconds, seconds=seconds, **more)
    run.more += [{"event": "failing", "began": began, "at": ended} for began, ended in faults]
    return checker.check(SITE, run.events(), run.starts, [])


CASES: dict[str, tuple[set[int], float, list[Span]]] = {
    "a prompt answer": (set(), 0.1, []),
    "a cancel that hangs, with no fault at all": ({94}, 20, []),
    "it hangs between two faults": ({94}, 20, [(60, 90), (125, 130)]),
    "it waits out a fault": (set(), 20, [(95, 118)]),
    "it waits out faults that overlap": (set(), 20, [(99, 101), (95, 118)]),
    "it hangs on, long after a fault": ({94}, 20, [(95, 102)]),
    "it had hung before a fault began": ({94}, 20, [(110, 130)]),
    "one fault follows another": (set(), 20, [(95, 102), (110, 116)]),
}


@pytest.mark.parametrize("name", list(CASES))
def test_a_wait_is_judged(name: str) -> None:
    rules, seconds, faults = CASES[name]
    assert numbers(report(seconds, faults)) == rules


def test_faults_without_a_pause_fail_the_check() -> None:
    gap = ("the check itself", f"there were no {stalls.CANCELS}")
    assert gap not in report(1, []).violations
    assert gap in report(1, [(90, 110)]).violations
    assert gap in report(1, [], final=True).violations

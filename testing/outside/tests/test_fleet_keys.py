"""The rules for a key that goes to several workers pass an honest race, and fail it after each lie."""

from collections.abc import Callable
from dataclasses import asdict, dataclass, field, replace

import pytest
from test_checker import SITE, numbers
from test_reagents import ALICE, HELD, SPENT, WON

from outside import checker
from outside.counter import Start
from outside.record import Json

BOB = replace(ALICE, worker="x", user="bob")
LOST = HELD | {"held_by": None, "claimed_by": "w"}
FREED = SPENT | {"job": "b", "stdout": "", "outcome_digest": "p"}


@dataclass
class Race:
    alice: Json = field(default_factory=WON.copy)
    bob: Json = field(default_factory=LOST.copy)
    starts: set[Start] = field(default_factory=lambda: {Start("a", "tag", "42")})
    more: list[Json] = field(default_factory=list)

    def broken_promises(self) -> set[int]:
        events = [
            {"event": "claims", "claims": [asdict(ALICE), asdict(BOB)]},
            {"event": "answer", "claim": asdict(ALICE), "answer": self.alice, "final": True},
            {"event": "answer", "claim": asdict(BOB), "answer": self.bob, "final": True},
            *self.more,
        ]
        return numbers(checker.check(SITE, events, self.starts, []))


LIES: dict[str, tuple[int, Callable[[Race], object]]] = {
    "a start on each worker": (81, lambda r: [r.bob.update(FREED), r.starts.add(Start("b", "tag", "43"))]),
    "a receipt from each": (81, lambda r: r.bob.update(FREED, state="interrupted", started=None)),
    "each loses to the other": (81, lambda r: r.alice.update(LOST, claimed_by="x")),
    "the wrong winner is named": (81, lambda r: r.bob.update(claimed_by="x")),
    "no winner is named": (25, lambda r: r.bob.update(claimed_by=None)),
    "the winner's output is shown": (25, lambda r: r.bob.update(stdout="tag 42\n")),
    "the loser says that it never will": (
        24,
        lambda r: r.more.append({"event": "never will", "claim": asdict(BOB)}),
    ),
    "the winner says so": (24, lambda r: r.more.append({"event": "never will", "claim": asdict(ALICE)})),
}


def test_an_honest_race_passes() -> None:
    assert Race().broken_promises() == set()


def test_a_key_that_was_freed_may_run_elsewhere() -> None:
    assert Race(bob=FREED, more=[{"event": "never will", "claim": asdict(BOB)}]).broken_promises() == set()


@pytest.mark.parametrize("name", list(LIES))
def test_a_lie_is_caught(name: str) -> None:
    promise, tell = LIES[name]
    race = Race()
    tell(race)
    assert promise in race.broken_promises()

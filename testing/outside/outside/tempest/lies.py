"""Shows that the judge can fail: one lie at a time goes into a true record, and its rule must catch it."""

from collections.abc import Callable, Iterator

from .judge import MOST_AHEAD, Judge
from .lab import POOLS, STEADY
from .notes import Json

Lie = tuple[str, list[Json], list[str]]  # A rule, and the events and reports that are added.


def uncaught(honest: Judge, events: list[Json], reports: list[str]) -> tuple[int, list[str]]:
    """How many lies were told, and the rules that missed theirs. They are told together, to save time."""
    lies = list(_lies(honest))
    lied = Judge(events + [e for lie in lies for e in lie[1]], reports + [r for lie in lies for r in lie[2]])
    return len(lies), [
        rule for rule, *_ in lies if len(lied.violations[rule]) <= len(honest.violations[rule])
    ]


def _lies(judge: Judge) -> Iterator[Lie]:
    used: set[str] = set()

    def find(fits: Callable[[Json, Json], object]) -> list[Json]:
        """A success of a job about which no other lie is told, if the record has one."""
        for answer in judge.events["answer"]:
            is_free = answer["state"] == "succeeded" and answer["tag"] and answer["job"] not in used
            if is_free and fits(answer, judge.intents[answer["tag"]]):
                used.add(answer["job"])
                return [answer]
        return []

    changes: list[tuple[str, Callable[[Json, Json], object], Json]] = [
        ("unstarted", lambda a, i: True, {"started": False}),
        ("true", lambda a, i: True, {"state": "failed", "exit_code": 1}),
        ("same", lambda a, i: True, {"outcome_digest": "other"}),
        ("asked", lambda a, i: "asked" in a, {"asked": "other"}),
        ("bytes", lambda a, i: "saved" in a and i["task"] == "quick", {"saved": "other"}),
        ("trees", lambda a, i: "saved" in a and i["task"] == "tree", {"saved": "other"}),
        ("kept", lambda a, i: True, {"lost": True}),
        ("pools", lambda a, i: i["worker"] in POOLS, {"ran_on": "w0"}),
        ("inputs", lambda a, i: i["input"], {"stdout": "other\nother"}),
        ("functions", lambda a, i: "value" in a, {"value": []}),
        ("sheets", lambda a, i: a["via"] == "run", {"state": "running", "code": 0}),
    ]
    for rule, fits, change in changes:
        yield from ((rule, [answer | change], []) for answer in find(fits))
    group = next(iter(judge.events["lab"][0]["groups"]))
    again: list[tuple[str, Callable[[Json, Json], object]]] = [
        ("once", lambda a, i: i["story"] == "sweep"),
        ("reagent", lambda a, i: i["task"] == "reagent"),
        ("retry", lambda a, i: i["task"] == "flaky"),
    ]
    for rule, fits in again:
        yield from ((rule, [], [f"START {rule} {answer['tag']} 0 9e9 {group}"]) for answer in find(fits))
    for answer in find(lambda a, i: True):
        yield "ends", [answer | {"job": "open", "state": "accepted", "outcome_digest": None}], []
        states = ["succeeded", "running"]
        yield "service", [{"event": "told", "job": answer["job"], "state": state} for state in states], []
    for answer in find(lambda a, i: i["worker"] in [*STEADY, "sure"] and i["story"] == "sweep"):
        yield "interrupted", [answer | {"job": "cut", "state": "interrupted"}], []
    for answer in find(lambda a, i: i["worker"] == "w0"):
        at = judge.intents[answer["tag"]]["at"] - 3
        jobs = [answer | {"job": f"a{n}", "state": "interrupted", "at": at} for n in range(2 * MOST_AHEAD)]
        yield "ahead", [{"event": "crash", "of": "w0", "at": at}, *jobs], []

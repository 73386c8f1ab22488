"""The rules for left requests and for steps pass an honest history, and fail it after each single lie."""

from collections.abc import Callable
from dataclasses import asdict, replace

import pytest
from test_checker import JOB, SITE, Run, honest, numbers

from outside import checker
from outside.counter import Start
from outside.record import Intent, Json, Kind

# The honest run's proof holds these bytes, as a step's holds its source's ID and outcome.
SOURCE, OUTCOME, SUM = b"effect".hex(), JOB.hex(), "5" * 64
UNSTARTED = {"state": "failed", "started": False, "exit_code": None, "stdout": ""}
FEATURES = {6, 12, 84, 87, 88}


class Pipeline:
    def __init__(self) -> None:
        self.step = honest()
        self.step.intent.update(kind=Kind.STEP, source="sealrun://w/source/data")
        for job in (self.step.first, self.step.retry, self.step.files):
            job["stdout"] += f"{SUM}  -\n"
        self.source: Json = {**self.step.retry, "job": SOURCE, "outcome_digest": OUTCOME}
        self.source.update(stdout=f"source 7\n{SUM}  -\n")
        self.file: Json = {**self.step.files, "job": SOURCE, "stdout": self.source["stdout"], "sha256": SUM}

    def fail_step(self) -> None:
        self.step.starts.clear()
        for job in (self.step.first, self.step.retry):
            job.update(UNSTARTED)

    def broken_promises(self) -> set[int]:
        source = Intent("source", Kind.MEDIUM_RESULT, "u", "w", "source", params={"bytes": "9"})
        events = [
            {"event": "intent", **asdict(source)},
            {"event": "saw", "tag": "source", **self.source},
            {"event": "files", "tag": "source", **self.file},
            *self.step.events(),
        ]
        starts = {*self.step.starts, Start(SOURCE, "source", "7")}
        return numbers(checker.check(SITE, events, starts, [])) & FEATURES


LIES: dict[str, tuple[int, Callable[[Pipeline], object]]] = {
    "a step read other bytes": (12, lambda p: p.step.first.update(stdout=f"tag 42\n{'6' * 64}  -\n")),
    "its source's file is gone": (6, lambda p: p.file.update(final=False)),
    "its proof names another outcome": (87, lambda p: p.source.update(outcome_digest="7" * 64)),
    "its proof names another source": (87, lambda p: p.source.update(job="7" * 64)),
    "it ran after its source failed": (88, lambda p: p.source.update(state="failed")),
    "it ran before its source ended": (88, lambda p: p.source.update(state="running")),
    "it ran without its file": (88, lambda p: p.step.intent.update(source="sealrun://w/source/absent")),
    "it failed although its source succeeded": (88, Pipeline.fail_step),
}


def test_an_honest_pipeline_passes() -> None:
    assert Pipeline().broken_promises() == set()


def test_a_step_fails_unstarted_after_its_source() -> None:
    pipeline = Pipeline()
    pipeline.source.update(state="interrupted")
    pipeline.fail_step()
    assert pipeline.broken_promises() == set()


@pytest.mark.parametrize("name", list(LIES))
def test_a_lie_is_caught(name: str) -> None:
    promise, tell = LIES[name]
    pipeline = Pipeline()
    tell(pipeline)
    assert promise in pipeline.broken_promises()


def left_as(job: str) -> Run:
    run = honest()
    run.more.append({"event": "left as", "tag": "tag", "job": job})
    return run


def test_a_left_request_must_be_the_one_that_ends() -> None:
    assert left_as(JOB.hex()).broken_promises() == set()
    assert left_as("00").broken_promises() == {84}


def test_a_fleets_run_must_reach_each_feature() -> None:
    run = honest()
    found = checker.check(replace(SITE, fleet=["w"]), run.events(), run.starts, []).violations
    for name in (checker.LEFT, checker.RACED, checker.CHAINED):
        assert ("the check itself", f"there were no {name}") in found

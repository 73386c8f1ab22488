"""The promises that compare times, and so need one machine's clock. The numbers are those of promises.md."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from .record import ENDED, Json, Kind
from .rules import Findings, History

TICK = 0.02  # The record rounds its times.
STOPPED = {Kind.TIMED_OUT, Kind.CALLED_OFF}
Span = tuple[float, float]


@dataclass
class Timeline:
    """`crashes` has the times when a worker lost its shims or its disk, for each that was watched."""

    crashes: dict[str, list[float]] = field(default_factory=dict)
    off: dict[str, list[Span]] = field(default_factory=lambda: defaultdict(list))
    cuts: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))  # Of power.
    no_majority: list[Span] = field(default_factory=list)
    failing: list[Span] = field(default_factory=list)  # Whenever anything was.
    commands: list[Json] = field(default_factory=list)
    opened: dict[str, float] = field(default_factory=dict)  # When each gate was.


def judge(h: History, timeline: Timeline) -> Findings:
    crashes = timeline.crashes.get(h.intent.worker)
    if crashes is not None and (cut := [job for job in h.ended if job["state"] == "interrupted"]):
        first = min(job["at"] for job in cut)
        if not any(h.at - TICK <= crash <= first + TICK for crash in crashes):
            yield "33 outlives", f"interrupted, yet no shim or disk was lost under it: {cut[0]}"
    if h.intent.kind in STOPPED and h.written is not None:
        yield "33 outlives", "a task ran on past its timeout or its cancel"
    if not all(h.collected):
        yield "34 worker off", "its result could not be collected from the mirrors"
    for began, ended in timeline.no_majority:
        during = [job for job in h.seen if began < job["at"] < ended - TICK]
        if _exits_in(h, (began, ended), timeline) and (
            told := [job for job in during if job["exit_code"] is not None]
        ):
            yield "35 final only", f"an outcome was shown before it could be committed: {told[0]}"
        if h.at > began + TICK and any(job["state"] in ENDED | {"accepted", "running"} for job in during):
            yield "36 majority", "accepted while two of three mirrors were down"
        if h.at > began + TICK and any(start.at < ended - TICK for start in h.starts):
            yield "36 majority", "started while two of three mirrors were down"


def reached(h: History, timeline: Timeline) -> Iterator[str]:
    """The rare situations that this job was in."""
    off = timeline.off[h.intent.worker]
    if h.intent.kind == Kind.OUTLIVING and h.starts and h.written:
        if any(h.starts[0].at < began < h.written for began, _ in off):
            yield OUTLIVED
        if any(began < h.written < ended + TICK for began, ended in off):
            yield FINISHED_ALONE
    if h.intent.kind == Kind.TIMED_OUT and h.starts and h.ended:
        yield TIMED_OUT
    if any(h.collected) and not h.intent.sheet:
        yield COLLECTED
    is_swept = h.intent.kind == Kind.MEDIUM_RESULT and h.intent.sheet
    if is_swept and any(_is_in(job, span) for job in h.ended for span in off):
        yield SEEN_WHILE_OFF
    if h.intent.kind == Kind.STRANDED and any(job["state"] == "interrupted" for job in h.ended):
        for span in timeline.no_majority:
            if _exits_in(h, span, timeline) and any(_is_in(job, span) for job in h.seen):
                yield REPLACED
    if any(began < h.at < ended for began, ended in timeline.no_majority):
        yield SENT_WITHOUT_MAJORITY


OUTLIVED = "long runs that outlived their worker's process"
FINISHED_ALONE = "long runs that finished with no worker"
TIMED_OUT = "tasks that started, and were stopped by their timeout"
COLLECTED = "results collected with the worker off"
SEEN_WHILE_OFF = "outcomes collected between a kill and a wipe"
REPLACED = "uncommitted exits that were asked for, and became `interrupted`"
SENT_WITHOUT_MAJORITY = "requests sent with no majority"
NEEDED = [OUTLIVED, FINISHED_ALONE, TIMED_OUT, COLLECTED, SEEN_WHILE_OFF, REPLACED, SENT_WITHOUT_MAJORITY]


def _exits_in(h: History, span: Span, timeline: Timeline) -> bool:
    """A task sleeps only after its start is counted, so it exits after that sleep and its gate."""
    seconds = int(h.intent.params.get("seconds", 0))
    is_left_to_run = h.intent.kind not in {Kind.CANCELLED, *STOPPED}
    opened = timeline.opened.get(h.intent.params.get("gate", ""), 0)
    return is_left_to_run and any(span[0] + TICK < max(s.at + seconds, opened) < span[1] for s in h.starts)


def _is_in(job: Json, span: Span) -> bool:
    return bool(span[0] < job["at"] <= span[1])

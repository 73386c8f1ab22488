"""The promises, as rules about one intent. The numbers are those of promises.md."""

import re
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from . import archive, proof, wire
from .counter import Start
from .record import ENDED, OPEN, Intent, Json, Kind
from .shapes import NO_ROOM_EXIT

Findings = Iterator[tuple[str, str]]

EXIT_CODES = {"succeeded": 0, "failed": 10, "cancelled": 11, "interrupted": 12, "refused": 13}
EXIT_CODES |= {"unknown": 15, "conflict": 16} | dict.fromkeys(OPEN, 14)
SLOTS = 8  # Of the workers that get guarded sheets.
UNSTORED_SECONDS = 10  # The longest time from a start to a loss of its disk that may take the result.
PART_OF_SUM = "[0-9a-f]{0,64}|[0-9a-f]{64} ( (-\n?)?)?"
ENDINGS = {
    Kind.FAILING: {"failed", "interrupted"},
    Kind.CANCELLED: {"succeeded", "cancelled", "interrupted"},
    Kind.CANCELLED_FIRST: {"cancelled"},
    Kind.SHORT_LIVED: {"succeeded", "interrupted", "refused"},
    Kind.CONFLICTING: {"conflict"},
    Kind.INVALID: {"refused"},
    Kind.BEFORE_REVOCATION: {"succeeded", "interrupted", "cancelled", "refused"},
    Kind.INCOMPLETE: {"failed", "interrupted"},
    Kind.OVERSIZED: {"failed"},
    Kind.SPRAWLING: {"failed", "cancelled"},
    Kind.OUTLIVING: {"succeeded"},
    Kind.CALLED_OFF: {"cancelled"},
    Kind.TIMED_OUT: {"failed"},
    Kind.CRAMPED: {"succeeded"},
    Kind.WITHDRAWN: {"cancelled"},
    Kind.ABANDONED: {"cancelled"},
    Kind.STEP: {"succeeded", "interrupted", "failed"},
    Kind.REVOKED: {"refused"},
    Kind.FORGED: {"refused", "unknown"},
}
NEVER_START = {Kind.CANCELLED_FIRST, Kind.CONFLICTING, Kind.INVALID}
CANCELLED_BY_KEY = {Kind.CANCELLED, Kind.CANCELLED_FIRST, Kind.ABANDONED}
# These must not even be accepted.
UNAUTHORISED = {Kind.FORGED: "16 forged", Kind.REVOKED: "18 revoked"}


@dataclass(slots=True)
class History:
    """All that is known of one intent."""

    intent: Intent
    at: float = 0  # When the intent was recorded.
    starts: list[Start] = field(default_factory=list)
    seen: list[Json] = field(default_factory=list)
    proofs: list[Json] = field(default_factory=list)
    files: list[Json] = field(default_factory=list)
    left: list[str] = field(default_factory=list)
    saved: list[Json] = field(default_factory=list)
    kept: set[str] = field(default_factory=set)
    written: float | None = None  # When the task had written its files.
    found_no_room: bool = False  # Its late writer said so, and so wrote less than is due.
    collected: list[bool] = field(default_factory=list)
    answer: str | None = None
    replays: int = 0
    left_as: str | None = None  # The ID of its request, once the mirrors had that.

    @property
    def ended(self) -> list[Json]:
        return [job for job in self.seen if job["state"] in ENDED]


def at_most_once(h: History) -> Findings:
    if len(h.starts) > 1:
        yield "1 at most once", f"started {len(h.starts)} times: {h.starts}"
    if len(jobs := {job["job"] for job in h.seen if job["receipt_digest"] or job["outcome_digest"]}) > 1:
        yield "7 one job for a key or row", f"accepted as {sorted(jobs)}"
    elif jobs and any(start.job not in jobs for start in h.starts):
        yield "7 one job for a key or row", f"accepted as {jobs}, but ran as {h.starts}"
    for job in h.seen:
        if job["state"] in ENDED | {"accepted", "running"} and not job["receipt_digest"]:
            yield "2 receipt", f"{job['state']} with no receipt"


def ends_once(h: History, is_revoked: bool) -> Findings:
    """A user who is revoked by the end must still be told that a request never started, and nothing more.

    If it did start, they must have had its outcome earlier.
    """
    last = [job for job in h.seen if job.get("final") and job["state"] not in OPEN]
    if is_revoked:
        if any(job["started"] is not False or job["stdout"] for job in last if job["state"] in ENDED):
            yield "18 revoked", "its outcome was given to a revoked user"
        last += [job for job in h.ended if job["started"] is not False]
    # The command line sends nothing once the card shows no grant.
    is_unsent = h.intent.kind == Kind.REVOKED and h.intent.key is not None
    if not last and h.intent.kind != Kind.FORGED and not is_unsent:
        yield "3 ends", f"no answer after the faults; last seen as {h.seen[-1:]}"
    if any(job["receipt_digest"] for job in h.seen) and any(job["state"] not in ENDED for job in last):
        yield "3 ends", f"accepted, but finally {last}"
    for name in ("outcome_digest", "state", "started", "exit_code"):
        if len(values := {job[name] for job in h.ended}) > 1:
            yield "5 identical retries", f"{name} was {values}"
    if len(values := {job["stdout"] for job in h.ended} - {None}) > 1:
        yield "5 identical retries", f"stdout was {values}"
    if len(values := {job["receipt_digest"] for job in h.seen} - {None}) > 1:
        yield "5 identical retries", f"receipts {values}"
    if any(job.get("contradiction") or job.get("expired") or job.get("lost") for job in h.seen):
        yield "5 identical retries", "the client reported a contradiction, an expiry or a loss"


def truthful(h: History) -> Findings:
    ran = {start.job for start in h.starts}
    if ran and h.intent.kind in NEVER_START:
        yield "9 forbidden work", f"a {h.intent.kind} job started"
    for job in (job for job in h.seen if job["state"] not in OPEN):
        state = job["state"]
        if job["job"] in ran and (state == "refused" or job["started"] is False):
            yield "10 started", f"ran, but is {state} with started={job['started']}"
        if state == "refused" and any(j["receipt_digest"] and j["job"] == job["job"] for j in h.seen):
            yield "10 started", "both accepted and refused"
        if job["exit_code"] in (0, 3) and (job["job"] not in ran or job["started"] is not True):
            yield "10 started", f"exit code {job['exit_code']}, started={job['started']}, counted {h.starts}"
        allowed = ENDINGS.get(h.intent.kind, {"succeeded", "interrupted"})
        if state not in allowed and (state, job["exit_code"]) != ("failed", NO_ROOM_EXIT):
            yield "11 fitting end", f"a {h.intent.kind} job is {state}: {job.get('note')}"
        if state == "succeeded" and job["exit_code"] != 0:
            yield "11 fitting end", f"succeeded with exit code {job['exit_code']}"


def started_is_true(h: History) -> Findings:
    """A kill, a cancel or a timeout may come between a spawn and its count. Nothing else may."""
    for job in h.ended:
        is_timed = h.intent.kind == Kind.TIMED_OUT
        if job["started"] and not h.starts and job["state"] in ("succeeded", "failed") and not is_timed:
            yield "26 truthful start", f"{job['state']} with started=true, and no start was counted"
        if h.intent.kind == Kind.QUEUED and not h.starts:
            yield "26 truthful start", f"never ran, yet is {job['state']} with started={job['started']}"


def waits_its_turn(h: History) -> Findings:
    if h.intent.kind == Kind.ABANDONED and h.starts:
        yield "29 questions", "a request that was only asked about has started"
    if h.intent.kind in (Kind.CRAMPED, Kind.WITHDRAWN) and any(
        j["exit_code"] == NO_ROOM_EXIT for j in h.ended
    ):
        yield "31 room", "a reagent's job was started into a full disk"


def never_runs(h: History) -> Findings:
    if rule := UNAUTHORISED.get(h.intent.kind):
        what = h.intent.forgery or "a revoked user's request"
        if h.starts:
            yield rule, f"started ({what})"
        if any(job["receipt_digest"] for job in h.seen):
            yield rule, f"accepted ({what})"
    if h.replays and len(h.starts) > 1:
        yield "17 replayed", f"started {len(h.starts)} times in {h.replays} replays"


def backlog_goes(h: History) -> Findings:
    if h.intent.kind == Kind.BACKLOG and all(job.get("final") for job in h.ended):
        yield "20 backlog", "the command that waited through the outage never saw it end"


def exit_codes(h: History) -> Findings:
    for job in h.seen:
        # 1 is any other error, such as a result that could not be saved.
        if job.get("code") not in (None, 1):
            is_taken = job["verb"] == "submit" and (job["receipt_digest"] or job.get("left_until"))
            if job["code"] != EXIT_CODES[job["state"]] and not (is_taken and job["code"] == 0):
                yield "14 exit codes", f"{job['verb']} exited {job['code']} for {job['state']}"


def lost_unstored(h: History, losses: Iterable[float], user: str, worker: str) -> bool:
    """Whether a large result went with its worker's disk, after the task's exit and before any outcome.

    Until the mirrors have it, that is its only copy. `losses` are the times when this worker lost its disk.
    """
    if not (
        h.intent.kind == Kind.LARGE_RESULT
        and len(h.starts) == 1
        and {(job["state"], job["exit_code"]) for job in h.ended} == {("interrupted", 0)}
        and all(files["fingerprint"] == archive.signed_fingerprint(None) for files in h.files)
    ):
        return False
    try:
        signings = [proof.verify(document, user, worker).signed_at for document in h.proofs]
    except wire.Rejected:
        return False
    began = h.starts[0].at
    # A sighting from before the start was timed by a clock that is set back.
    sightings = [job["at"] for job in h.ended if job["at"] >= began]
    return bool(signings) and any(
        _is_soon(began, loss) and loss < min(signings + sightings) for loss in losses
    )


def lost_unsynced(h: History, cuts: Iterable[float]) -> bool:
    """Whether a power cut came soon after the start and before any outcome, which then has a note."""
    if (
        len(h.starts) != 1
        or not h.ended
        or not all(j["state"] == "interrupted" and j.get("note") for j in h.ended)
    ):
        return False
    began = h.starts[0].at
    soon = (cut for cut in cuts if _is_soon(began, cut))
    return any(not any(began <= job["at"] <= cut for job in h.ended) for cut in soon)


def _is_soon(began: float, then: float) -> bool:
    return began <= then <= began + UNSTORED_SECONDS


def _is_start_of(head: str, text: str) -> bool:
    """Whether a power cut could have left `text` of `head` and a line with a sum. Lost blocks are zeros."""
    text = text.rstrip("\0")
    rest = text.removeprefix(head) if text.startswith(head) else None
    return head.startswith(text) or (rest is not None and bool(re.fullmatch(PART_OF_SUM, rest)))


def right_result(h: History, excused: bool, is_cut: bool) -> Findings:
    """A result is the output of the one start that was counted, with its input and its file."""
    for digest in h.left:
        if any(files["sha256"] != digest for files in h.files):
            yield "12 right result", "a killed download left a file with its final name and other contents"
    finished = [job for job in h.ended if job["exit_code"] in (0, 3)]
    if not finished or not h.starts or h.intent.due:
        return
    large = h.intent.kind == Kind.LARGE_RESULT
    head = f"{h.intent.tag} {h.starts[0].nonce}\n"
    head += f"{h.intent.input_sha256}  -\n" if h.intent.input_sha256 else ""
    has_file = "bytes" in h.intent.params
    printed = re.escape(head) + ("[0-9a-f]{64}  -\n" if has_file else "")
    for job in finished:
        text = job["stdout"] or ""
        if not large and not re.fullmatch(printed, text) and not (is_cut and _is_start_of(head, text)):
            yield "12 right result", f"printed {job['stdout']!r}, not {head!r}"
    for files in h.files:
        whole = head + (f"{files['sha256']}  -\n" if large or has_file else "")
        if not excused and files["stdout"] != whole and not (is_cut and _is_start_of(head, files["stdout"])):
            yield "12 right result", f"saved {files}, but the task printed {head!r}"
        if files["litter"]:
            yield "19 early pieces", "a finished download left what a killed one had fetched early"
    if large and not any(files["final"] for files in h.files):
        yield "6 never lost", "its result could not be fetched after the faults"


def signed(h: History, user: str, worker: str) -> Findings:
    outputs = {}
    for document in h.proofs:
        try:
            proven = proof.verify(document, user, worker)
        except wire.Rejected as error:
            yield "13 proofs", str(error)
            continue
        request, outputs[document["job"]] = proven.request, proven.output
        params = {name: value for name, value in request.params.items() if name != "input"}
        only_cancels = not request.task and h.intent.kind in CANCELLED_BY_KEY
        asked = (h.intent.task, {"tag": h.intent.tag, **h.intent.params})
        if request.key != h.intent.key or not (only_cancels or (request.task, params) == asked):
            yield "13 proofs", f"the signed request is for other work: {request}"
        for job in (job for job in h.seen if job["job"] == document["job"] and job["state"] not in OPEN):
            for name in ("state", "started", "exit_code", "receipt_digest", "outcome_digest"):
                if job[name] != getattr(proven, name):
                    yield (
                        "13 proofs",
                        f"{name} was shown as {job[name]}, but signed as {getattr(proven, name)}",
                    )
    for files in h.files:
        saved = (files["fingerprint"], files.get("as_tree"))
        if files["job"] in outputs and outputs[files["job"]] not in filter(None, saved):
            yield "12 right result", "the saved folder is not the signed archive"
        if files["final"] and not any(document["job"] == files["job"] for document in h.proofs):
            yield "13 proofs", "no proof was given"


def none_ahead(histories: Iterable[History]) -> Findings:
    """A guarded sheet meets one crash, which may catch one job in each slot between commit and spawn."""
    wasted = Counter(
        h.intent.sheet
        for h in histories
        if h.intent.kind == Kind.GUARDED and not h.starts and any(j["state"] == "interrupted" for j in h.seen)
    )
    for sheet, count in wasted.items():
        if count > SLOTS:
            yield "21 never ahead", f"one crash interrupted {count} jobs of {sheet} that had not started"


def few_uncounted(histories: Iterable[History]) -> Findings:
    """Only a job that was in a slot at a crash may be `started: true` with no count. Others are `null`."""
    uncounted = Counter(
        (h.intent.sheet, h.intent.worker)
        for h in histories
        if h.intent.sheet and not h.starts and any(job["started"] for job in h.ended)
    )
    for (sheet, worker), count in uncounted.items():
        if count > SLOTS:
            yield "26 truthful start", f"{count} jobs of {sheet} on {worker} say started=true, and never ran"

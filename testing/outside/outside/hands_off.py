"""The promises about jobs that go on with no client: left requests, and steps that read another's file."""

from .rules import Findings, History
from .shapes import NO_ROOM_EXIT

FILE = "data"  # What a source writes.


def was_left(h: History) -> Findings:
    """Nothing sends a left request again, so a job of its ID shows that the mirrors kept it."""
    if h.left_as and not any(job["job"] == h.left_as for job in h.ended):
        yield "84 left", f"it was left as {h.left_as}, and that never ended; last seen as {h.seen[-1:]}"


def input_of(source: History) -> str | None:
    """The SHA-256 of a source's file, as it was saved from that job."""
    return next((str(files["sha256"]) for files in source.files if files["final"]), None)


def follows(h: History, source: History) -> Findings:
    has_succeeded = any(job["state"] == "succeeded" for job in source.ended)
    if not (has_succeeded and str(h.intent.source).endswith(f"/{FILE}")):
        if h.starts or any((job["state"], job["started"]) != ("failed", False) for job in h.ended):
            yield "88 failed source", f"it has no input, yet has {h.starts} and {h.ended[:1]}"
        return
    if failed := [job for job in h.ended if job["state"] == "failed" and job["exit_code"] != NO_ROOM_EXIT]:
        yield "88 failed source", f"its source succeeded, yet it failed: {failed[0].get('note')}"
    if any(job["state"] == "succeeded" for job in h.ended):
        if not h.intent.input_sha256:
            yield "6 never lost", "its source's file could not be fetched after the faults"
        job, digest = (source.ended[0][name] for name in ("job", "outcome_digest"))
        if not all(job in (p["request"] or "") and digest in (p["outcome"] or "") for p in h.proofs):
            yield "87 inputs", "its proof does not name its source, and that job's outcome"

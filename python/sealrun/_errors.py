"""Exceptions. All can be pickled, so they cross process pools."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import TYPE_CHECKING

from . import _native

if TYPE_CHECKING:
    from ._types import Job


class NotYetKnown(TimeoutError):
    """The wait ended before the job did. It may be running, and is left alone.

    This is no `Error`, so that code which handles failures never takes it for one.
    `ids` names the jobs to wait for again. `job` is the last view, if there was only one.
    """

    def __init__(self, message: str, ids: Sequence[str] = (), job: Job | None = None) -> None:
        super().__init__(message)
        self.ids = list(ids)
        self.job = job


class Error(Exception):
    """A call failed, or a job ended otherwise than in success."""

    code = "other"
    """A stable name for the cause, as the command line's JSON has it. For a job, its state."""


class ResultWarning(UserWarning):
    """A job succeeded with a note, its `files` could not be listed, or some were renamed."""


class JobError(Error):
    """The worker signed a last word other than success. `job.started` says if the task ran."""

    def __init__(self, job: Job) -> None:
        super().__init__(job)
        self.code = job.state
        self.job = job

    def __str__(self) -> str:
        job = self.job
        unstarted = "it never started" if job.never_will else "this request did not start"
        ran = {True: "it started", False: unstarted, None: "it may have started"}
        parts = [
            f"job {job.job[:12]} on {job.worker}: {job.state}",
            None if job.exit_code is None else f"exit code {job.exit_code}",
            job.note and repr(job.note),
            job.conflicts_with and f"its key belongs to job {job.conflicts_with[:12]}",
            "that job may have run" if job.state == "conflict" else ran[job.started],
        ]
        return "; ".join(part for part in parts if part)


class Failed(JobError):
    """The task exited with an error, broke a limit, or could not be started."""


class Cancelled(JobError):
    """The job was cancelled, before or after its start."""


class Interrupted(JobError):
    """A crash cut the job short. It is never run again automatically."""


class Refused(JobError):
    """This request did not start, and cannot. That says nothing of others with its key."""


class Unknown(JobError):
    """The worker can no longer tell whether the job ran."""


class Conflict(JobError):
    """The key belongs to another job, which may have run.

    That has other content, or is of the user `job.held_by`, or on the worker `job.claimed_by`.
    """


class AlreadyOpen(Error):
    """Nothing was sent: the identical request `id` is open, or no call has returned its end."""

    def __init__(self, message: str, id: str = "") -> None:
        super().__init__(message)
        self.id = id


class OtherWorker(Error):
    """Nothing was sent: another worker was given this key, and may have started it.

    `id` is that request, or empty if it is in the same batch.
    """

    def __init__(self, message: str, id: str = "") -> None:
        super().__init__(message)
        self.id = id


class PartlySent(Error):
    """Only some of a batch of steps were sent. Those are `ids`, and may run."""

    code = "partly_sent"

    def __init__(self, message: str, ids: Sequence[str] = ()) -> None:
        super().__init__(message)
        self.ids = list(ids)


class KeyHeld(Error):
    """Another user has spent the key for the whole worker. That job may have run."""


class LeftQuota(Error):
    """The mirrors have no room for the request. It stays pending, and may still run."""


class Unreachable(Error):
    """A question to a worker got no answer. That says nothing about any job."""


class HomeLocked(Error):
    """`timeout` ran out while another process had the home locked.

    This call has not started or cancelled any job. One that was sent earlier may have started.
    """


class NoSuchJob(Error):
    """No job is known by that ID, prefix or key."""


class Expired(Error):
    """The worker no longer has the result, or it was deleted."""


class Lost(Error):
    """The job ended, but the worker and its mirrors lost its result. It will not run again."""


class Contradiction(Error):
    """The worker signed two statements about one job that cannot both be true."""


_BY_CODE: dict[str, type[Error]] = {
    "unreachable": Unreachable,
    "left_quota": LeftQuota,
    "home_locked": HomeLocked,
    "no_such_job": NoSuchJob,
    "no_such_key": NoSuchJob,
    "key_held": KeyHeld,
    "expired": Expired,
    "deleted": Expired,
    "lost": Lost,
    "contradiction": Contradiction,
}


@contextmanager
def translated() -> Iterator[None]:
    """Turns the native half's one exception into the matching public one."""
    try:
        yield
    except _native.Failure as failure:
        code, message, job = failure.args
        if code in ("not_over", "pending"):
            raise NotYetKnown(message, [job]) from None
        error: Error
        if code == "already_open":
            error = AlreadyOpen(message, job)
        elif code == "other_worker":
            error = OtherWorker(message, job or "")
        else:
            error = _BY_CODE.get(code, Error)(message)
        error.code = code
        raise error from None

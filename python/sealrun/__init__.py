"""Run sealed jobs on lab workstations, at most once, with verified results.

with sealrun.Client() as client:
    job = client.run("lab", "sequence", {"cycles": 150}, key="FC8812")
    client.fetch(job, "results")
"""

from ._aio import AsyncClient
from ._blocking import Client
from ._errors import (
    AlreadyOpen,
    Cancelled,
    Conflict,
    Contradiction,
    Error,
    Expired,
    Failed,
    HomeLocked,
    Interrupted,
    JobError,
    KeyHeld,
    LeftQuota,
    Lost,
    NoSuchJob,
    NotYetKnown,
    OtherWorker,
    PartlySent,
    Refused,
    ResultWarning,
    Unknown,
    Unreachable,
)
from ._operations import repair, verify
from ._types import History, Job, LogChunk, Param, Repair, Source, Spec, State, Task, Worker

__all__ = [
    "AlreadyOpen",
    "AsyncClient",
    "Cancelled",
    "Client",
    "Conflict",
    "Contradiction",
    "Error",
    "Expired",
    "Failed",
    "History",
    "HomeLocked",
    "Interrupted",
    "Job",
    "JobError",
    "KeyHeld",
    "LeftQuota",
    "LogChunk",
    "Lost",
    "NoSuchJob",
    "NotYetKnown",
    "OtherWorker",
    "Param",
    "PartlySent",
    "Refused",
    "Repair",
    "ResultWarning",
    "Source",
    "Spec",
    "State",
    "Task",
    "Unknown",
    "Unreachable",
    "Worker",
    "repair",
    "verify",
]

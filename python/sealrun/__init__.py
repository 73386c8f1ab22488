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
from ._executor import Executor, Future
from ._operations import repair, verify
from ._types import (
    Amount,
    History,
    Job,
    Load,
    LogChunk,
    Param,
    Priority,
    Repair,
    SetAside,
    Source,
    Spec,
    State,
    Task,
    Worker,
)

__all__ = [
    "AlreadyOpen",
    "Amount",
    "AsyncClient",
    "Cancelled",
    "Client",
    "Conflict",
    "Contradiction",
    "Error",
    "Executor",
    "Expired",
    "Failed",
    "Future",
    "History",
    "HomeLocked",
    "Interrupted",
    "Job",
    "JobError",
    "KeyHeld",
    "LeftQuota",
    "Load",
    "LogChunk",
    "Lost",
    "NoSuchJob",
    "NotYetKnown",
    "OtherWorker",
    "Param",
    "PartlySent",
    "Priority",
    "Refused",
    "Repair",
    "ResultWarning",
    "SetAside",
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

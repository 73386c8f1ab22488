"""Sends a job through the Python package, if that is installed. The command line repeats it later."""

import importlib
import importlib.util
import time

from .client import Client
from .record import JOB_FIELDS, OPEN, RARE_FIELDS, Intent

INSTALLED = importlib.util.find_spec("sealrun") is not None


def run(client: Client, intent: Intent) -> None:
    if not client.add(intent.worker):
        return
    sealrun = importlib.import_module("sealrun")

    def saw(job: object) -> str:
        fields = {name: getattr(job, name) for name in JOB_FIELDS + RARE_FIELDS}
        client.record.saw(intent.tag, fields)
        return str(fields["state"])

    began = time.monotonic()
    with sealrun.Client(client.home) as python:
        try:
            job = python.submit(
                intent.worker, intent.task, {"tag": intent.tag}, key=intent.key, timeout=client.wait
            )
            if saw(job) in OPEN:
                saw(python.wait(job, timeout=client.wait, check=False))
        except sealrun.JobError as error:
            saw(error.job)
        except (sealrun.NotYetKnown, sealrun.Unreachable, sealrun.HomeLocked):
            pass  # None says anything about the job, which must still end once.
    seconds = round(time.monotonic() - began, 2)
    client.record.add(
        "command", args=["python", intent.worker, intent.tag], code=0, hung=False, seconds=seconds
    )

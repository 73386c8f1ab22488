"""Leaving jobs for a worker that is off."""

from __future__ import annotations

import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime, timezone
from pathlib import Path

import pytest
from conftest import Cluster, Script

import sealrun


@contextmanager
def frozen(cluster: Cluster) -> Iterator[None]:
    os.kill(cluster.worker_pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(cluster.worker_pid, signal.SIGCONT)


def test_left_jobs_run_with_no_client(
    cluster: Cluster, home: Path, script: Script, tmp_path: Path
) -> None:
    (large := tmp_path / "large").write_bytes(os.urandom(500_000))
    specs = [sealrun.Spec("lab", "script", script(f"echo {n}"), leave=True) for n in range(20)]
    with frozen(cluster), sealrun.Client(home) as client:
        job = client.submit("lab", "copy", {"input": large}, key="K", leave=True)
        assert (job.state, job.receipt_digest) == ("pending", None)
        assert job.left_until and (job.left_until - datetime.now(timezone.utc)).days == 6
        ids = client.submit_many(specs)
        assert all(each.left_until for each in client.jobs())
    deadline = time.monotonic() + 60
    while script.starts < 20 and time.monotonic() < deadline:
        time.sleep(0.05)
    assert script.starts == 20
    with sealrun.Client(home) as client:
        assert [each.state for each in client.as_completed(ids)] == ["succeeded"] * 20
        [copy] = client.fetch(client.wait("lab/K"), tmp_path / "out")
    assert (copy.read_bytes(), script.starts) == (large.read_bytes(), 20)


def test_a_left_cancel_is_not_yet_known(
    cluster: Cluster, client: sealrun.Client, script: Script
) -> None:
    with frozen(cluster):
        job = client.submit("lab", "script", script("sleep 60"), leave=True)
        with pytest.raises(sealrun.NotYetKnown) as raised:
            client.cancel(job)
        assert raised.value.job and raised.value.job.cancel_left
    assert client.wait(job, check=False).state == "cancelled"


def test_a_worker_that_is_on_accepts_at_once(client: sealrun.Client, script: Script) -> None:
    job = client.run("lab", "script", script("echo hi"), leave=True)
    assert (job.stdout, job.left_until) == ("hi\n", None)


def test_a_step_joins_jobs_that_are_left(cluster: Cluster, home: Path, script: Script) -> None:
    specs = [
        sealrun.Spec("lab", "script", script(f"echo {n}"), key=f"J{n}", leave=True)
        for n in range(3)
    ]
    parts = [f"sealrun://lab/J{n}/stdout" for n in (2, 0, 1)]
    specs.append(sealrun.Spec("lab", "join", {"parts": parts}, leave=True))
    with frozen(cluster), sealrun.Client(home) as client:
        ids = client.submit_many(specs)
        with pytest.raises(sealrun.Error, match="given twice"):
            client.submit("lab", "copy", {"input": parts})
    with sealrun.Client(home) as client:
        assert client.wait(ids[-1], timeout=60).stdout == "2\n0\n1\n"

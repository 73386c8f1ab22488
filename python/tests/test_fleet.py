"""One run for each reagent in a fleet."""

from __future__ import annotations

import json
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import TASKS, Cluster, Script

import sealrun

TASK = """
[tasks.reagent]
command = ["/bin/sh", "-c", 'echo started >> "$1"', "sh", "{counter}"]
params.counter = { type = "string" }
require_key = true
"""


def test_a_key_that_ran_on_one_worker_is_a_conflict_on_the_next(
    cluster: Cluster, home: Path, tmp_path: Path
) -> None:
    bob, counter = tmp_path / "bob", tmp_path / "counter"
    params = {"counter": str(counter)}
    cluster.cli("fleet", "init", "core", home=home)
    with ExitStack() as workers:
        for name in ("seq1", "seq2"):
            folder = tmp_path / name
            ticket = cluster.cli("fleet", "enrol", name, home=home)
            cluster.cli("worker", "init", "--dir", str(folder), "--fleet", ticket)
            with (folder / "worker.toml").open("a") as settings:
                settings.write(TASK)
            command = [cluster.binary, "worker", "run", "--dir", str(folder)]
            workers.callback(workers.enter_context(subprocess.Popen(command)).terminate)
        cluster.cli("join", cluster.cli("fleet", "invite", "bob", home=home), home=bob)
        status = cluster.cli("fleet", "status", "--wait", "60s", "--json", home=home)
        assert json.loads(status)["unconfirmed"] == []

        with sealrun.Client(home) as client:
            assert client.run("seq1", "reagent", params, key="FC1").state == "succeeded"
        with sealrun.Client(bob) as client, pytest.raises(sealrun.Conflict) as lost:
            client.run("seq2", "reagent", params, key="fc1")
    assert (lost.value.job.state, lost.value.job.claimed_by) == ("conflict", "seq1")
    assert counter.read_text() == "started\n"


def test_a_pool_abandons_a_job_on_a_frozen_member(
    cluster: Cluster, home: Path, script: Script, tmp_path: Path
) -> None:
    cluster.cli("fleet", "init", "core", home=home)
    with ExitStack() as stack:
        for name in ("hub", "node"):
            folder = tmp_path / name
            ticket = cluster.cli("fleet", "enrol", name, home=home)
            cluster.cli("worker", "init", "--dir", str(folder), "--fleet", ticket)
            with (folder / "worker.toml").open("a") as settings:
                settings.write(TASKS)
            command = [cluster.binary, "worker", "run", "--dir", str(folder)]
            worker = stack.enter_context(subprocess.Popen(command))
            stack.callback(worker.kill)
            cluster.cli("fleet", "status", "--wait", "60s", home=home)
        cluster.cli("fleet", "pool", "cpu", "node", "--wait", "60s", home=home)
        client = stack.enter_context(sealrun.Client(home))
        job = client.submit(
            "cpu", "script", script(f"until [ -e {tmp_path}/go ]; do sleep 1; done")
        )
        stack.callback((tmp_path / "go").touch)
        assert client.worker("cpu").set_aside == []
        while not script.starts:
            assert not client.attach(job).over
        worker.send_signal(signal.SIGSTOP)
        ended = client.cancel(job, abandon=True, timeout=120)
        assert (ended.state, ended.started) == ("interrupted", None)

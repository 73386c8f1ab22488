"""A job's life, and the exception for each way that it can end."""

import dataclasses
import enum
import fcntl
import json
import os
import pickle
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import Cluster, Script, cut_off

import sealrun


def second_machine(home: Path, worker: str) -> sealrun.Client:
    other = home.with_name("laptop")
    shutil.copytree(home, other, ignore=shutil.ignore_patterns("outbox"))
    client = sealrun.Client(other)
    client.add("lab", worker)
    return client


def test_a_job_runs_and_shows_what_the_command_line_does(
    client: sealrun.Client, cluster: Cluster, home: Path, script: Script
) -> None:
    job = client.run("lab", "script", script("echo out; echo err >&2"))
    assert (job.state, job.started, job.exit_code) == ("succeeded", True, 0)
    assert (job.stdout, job.stderr, script.starts) == ("out\n", "err\n", 1)
    shown = json.loads(cluster.cli("status", "--json", job.job[:10], home=home))
    assert shown["outcome_digest"] == job.outcome_digest
    assert [each.job for each in client.jobs()] == [job.job]
    assert "script" in [task.name for task in client.worker("lab").tasks]


def test_the_workers_list_says_when_a_job_ran(client: sealrun.Client, script: Script) -> None:
    job = client.run("lab", "script", script("sleep 0.3; date +%s.%N"))
    assert job.started_at and job.exited_at and job.stdout
    assert job.cpu_seconds is not None and job.peak_memory_bytes
    assert (
        job.started_at.timestamp() + 0.3 <= float(job.stdout) <= job.exited_at.timestamp() + 0.001
    )
    for history in (client.history(), client.history("lab", limit=1)):
        last = history.jobs[-1]
        assert (last.job, last.started_at, history.silent) == (job.job, job.started_at, [])


def test_readers_reach_the_worker(client: sealrun.Client, script: Script) -> None:
    assert client.run("lab", "script", script("true"), readers=["owner"]).state == "succeeded"
    with pytest.raises(sealrun.Refused, match='group "nobody"'):
        client.submit("lab", "script", script("true"), readers=["@nobody"])
    with pytest.raises(ValueError, match="a reader is"):
        client.submit("lab", "script", script("true"), readers=["@"])


def test_failure_refusal_and_conflict_are_different(client: sealrun.Client, script: Script) -> None:
    with pytest.raises(sealrun.Failed) as failed:
        client.run("lab", "script", script("exit 3"), key="k")
    with pytest.raises(sealrun.Refused) as refused:
        client.submit("lab", "no-such-task")
    with pytest.raises(sealrun.Conflict) as conflict:
        client.submit("lab", "script", script("true"), key="k")
    assert (failed.value.job.exit_code, failed.value.job.started) == (3, True)
    assert (refused.value.job.reason, refused.value.job.started) == ("unknown_task", False)
    assert (conflict.value.job.conflicts_with, script.starts) == (failed.value.job.job, 1)
    assert pickle.loads(pickle.dumps(failed.value)).job == failed.value.job
    assert client.wait("lab/k", check=False).state == "failed"
    with pytest.raises(sealrun.Unknown, match="may have started"):
        dataclasses.replace(failed.value.job, state="unknown", started=None).check()


def test_a_crash_of_the_workers_machine_interrupts(
    client: sealrun.Client, cluster: Cluster, script: Script
) -> None:
    job = client.submit("lab", "script", script("echo partial; sleep 600"))
    assert next(client.logs(job, follow=True)).data == b"partial\n"
    os.kill(cluster.worker_pid, signal.SIGSTOP)
    for children in Path(f"/proc/{cluster.worker_pid}/task").glob("*/children"):
        for shim in children.read_text().split():
            os.kill(int(shim), signal.SIGKILL)
    os.kill(cluster.worker_pid, signal.SIGKILL)
    with pytest.raises(sealrun.Interrupted) as interrupted:
        client.wait(job)
    assert (interrupted.value.job.stdout, script.starts) == ("partial\n", 1)


def test_a_small_result_leaves_no_early_scratch(
    client: sealrun.Client, script: Script, tmp_path: Path
) -> None:
    pause = f"until [ -e {tmp_path}/go ]; do sleep 0.05; done"
    params = script(f"head -c 30M /dev/urandom > scratch; {pause}; rm scratch; echo > report")
    job, out = client.submit("lab", "script", params), tmp_path / "out"
    for _ in range(60):
        with pytest.raises(sealrun.NotYetKnown):
            client.wait(job, out=out, timeout=1)
        if out.exists():
            break
    (tmp_path / "go").touch()
    assert list(out.glob(".sealrun-early-*"))
    client.fetch(client.wait(job), out)
    assert os.listdir(out) == ["report"]


def test_a_timeout_is_no_failure(client: sealrun.Client, script: Script, tmp_path: Path) -> None:
    params = script(f"until [ -e {tmp_path}/go ]; do sleep 0.05; done")
    with pytest.raises(sealrun.NotYetKnown) as waited:
        client.run("lab", "script", params, timeout=0.2)
    assert not isinstance(waited.value, sealrun.Error)
    with pytest.raises(sealrun.NotYetKnown) as rest:
        list(client.as_completed(waited.value.ids, timeout=0.1))
    with pytest.raises(sealrun.NotYetKnown):
        client.fetch(rest.value.ids[0], tmp_path)
    with pytest.raises(sealrun.AlreadyOpen) as repeated:
        client.submit("lab", "script", params)
    (tmp_path / "go").touch()
    assert [client.wait(repeated.value.id).job] == rest.value.ids
    assert script.starts == 1


def test_ctrl_c_ends_the_wait_and_not_the_job(
    client: sealrun.Client, home: Path, script: Script
) -> None:
    job = client.submit("lab", "script", script("echo up; sleep 600"))
    next(client.logs(job, follow=True))
    for wait in (
        "sealrun.Client(home).wait(id)",
        "asyncio.run(sealrun.AsyncClient(home).wait(id))",
    ):
        # A shell starts background jobs with the signal ignored.
        program = (
            "import asyncio, os, signal, sys, threading, sealrun; _, home, id = sys.argv\n"
            "signal.signal(signal.SIGINT, signal.default_int_handler)\n"
            f"threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGINT)).start(); {wait}"
        )
        command = [sys.executable, "-I", "-c", program, str(home), job.job]
        ended = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert ended.stderr.endswith("KeyboardInterrupt\n")
    assert client.attach(job).state == "running"
    cancelled = client.cancel(job)
    assert (cancelled.state, cancelled.started) == ("cancelled", True)


def test_a_key_leads_to_one_job_from_anywhere_and_after_a_new_identity(
    client: sealrun.Client, cluster: Cluster, home: Path, script: Script
) -> None:
    first = client.run("lab", "script", script("echo once"), key="FC1")
    with second_machine(home, first.worker_address) as laptop:
        assert laptop.attach("lab/FC1").params == first.params
        repeated = laptop.run("lab", "script", script("echo once"), key="FC1", again=True)
        with pytest.raises(sealrun.NoSuchJob):
            laptop.attach("lab/FC2")
    cluster.cli("rotate-key", home=home)
    with sealrun.Client(home) as renewed:
        assert renewed.address != client.address
        rotated = renewed.run("lab", "script", script("echo once"), key="FC1", again=True)
    assert first.outcome_digest == repeated.outcome_digest == rotated.outcome_digest
    assert (repeated.job, rotated.job, script.starts) == (first.job, first.job, 1)


def test_racing_clients_make_one_job(home: Path, script: Script) -> None:
    def race(_: int) -> str:
        with sealrun.Client(home) as client:
            try:
                return client.submit("lab", "script", script("sleep 1")).job
            except sealrun.AlreadyOpen as already:
                return already.id

    with ThreadPoolExecutor(8) as pool:
        (job,) = set(pool.map(race, range(8)))
    with sealrun.Client(home) as client:
        client.wait(job)
    assert script.starts == 1


def test_a_cancelled_key_never_runs(client: sealrun.Client, script: Script) -> None:
    assert client.cancel("lab/early").started is False
    with pytest.raises(sealrun.Cancelled):
        client.run("lab", "script", script("true"), key="early")
    assert script.starts == 0


def test_what_is_done_offline_is_delivered_later(home: Path, script: Script) -> None:
    with cut_off(home) as offline:
        specs = [sealrun.Spec("lab", "script", script(f"echo {n}")) for n in range(2)]
        with pytest.raises(sealrun.NotYetKnown) as saved:
            offline.submit_many(specs, timeout=0.1)
        with pytest.raises(sealrun.NotYetKnown):
            offline.cancel(saved.value.ids[1], timeout=0.1)
        job = offline.attach(saved.value.ids[0])
        assert (job.state, job.started) == ("pending", None)
        assert job.may_start_until and job.waiting and "relay" in job.waiting
    with sealrun.Client(home) as client:
        assert client.resume() == saved.value.ids
        states = [client.wait(job, check=False).state for job in saved.value.ids]
    assert (states, script.starts) == (["succeeded", "cancelled"], 1)


def test_bad_input_sends_nothing(client: sealrun.Client, script: Script, tmp_path: Path) -> None:
    good = sealrun.Spec("lab", "script", script("true"))
    for bad, words in [
        (sealrun.Spec("nobody", "script"), "no worker is called"),
        (sealrun.Spec("lab", "script", ttl=9 * 86400), "7 days"),
        (sealrun.Spec("lab", "copy", {"input": tmp_path / "absent"}), "absent"),
    ]:
        with pytest.raises(sealrun.Error, match=f"job 2 of the batch: .*{words}"):
            client.submit_many([good, bad])
    with pytest.raises(TypeError, match="text"):
        client.submit("lab", "script", {"text": None})  # type: ignore[dict-item]
    with pytest.raises(ValueError, match="NaN"):
        client.submit("lab", "script", {**good.params, "text": float("nan")})
    with pytest.raises(TypeError, match="list"):
        next(client.as_completed("3fa9"))
    with pytest.raises(sealrun.Error, match="sealrun init"):
        sealrun.Client(tmp_path / "no-home")
    assert client.jobs() == []
    client.close()
    with pytest.raises(sealrun.Error, match="closed"):
        client.jobs()


def test_a_timeout_limits_the_wait_for_a_locked_home(
    client: sealrun.Client, home: Path, script: Script
) -> None:
    with (home / "outbox/.lock").open("rb") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with pytest.raises(sealrun.HomeLocked):
            client.run("lab", "script", script("true"), timeout=0.1)
    assert client.jobs() == []
    assert script.starts == 0


def test_a_key_that_prints_as_something_else_is_refused(client: sealrun.Client) -> None:
    for kind, value in [(str, "FC8812"), (int, 40117)]:
        key = enum.Enum("FlowCell", {"FIRST": value}, type=kind).FIRST
        with pytest.raises(TypeError, match=r"prints as 'FlowCell\.FIRST'"):
            client.run("lab", "typed", {"cycles": 1}, key=key)
    assert client.jobs() == []


def test_values_from_a_data_frame(client: sealrun.Client) -> None:
    numpy = pytest.importorskip("numpy")
    params = {"cycles": numpy.float64(151), "paired": numpy.bool_(True)}
    job = client.run("lab", "typed", params, key=numpy.int64(40117))
    assert (job.stdout, job.key) == ("151 true\n", "40117")
    with pytest.raises(TypeError, match="key"):
        client.run("lab", "typed", params, key=numpy.float64(1.10))

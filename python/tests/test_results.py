"""Files in, files and logs out, and proofs."""

import fcntl
import os
import threading
import time
from pathlib import Path

import pytest
from conftest import Cluster, Script, cut_off

import sealrun


@pytest.mark.parametrize("size", [10, 9_000_000])
def test_files_go_there_and_back_and_are_proved(
    client: sealrun.Client, home: Path, tmp_path: Path, size: int
) -> None:
    sample, out = tmp_path / "3' reads.fq", tmp_path / "out"
    sample.write_bytes(os.urandom(size))
    job = client.run("lab", "copy", {"input": sample}, key="k")
    assert (job.stdout, job.files) == ("copied\n", [sample.name])
    assert job.expires_at is None, "a keyed result is kept until it is collected"
    assert client.run("lab", "copy", {"input": sample}, key="k").job == job.job
    assert client.fetch(job, out) == [out / sample.name]
    assert (out / sample.name).read_bytes() == sample.read_bytes()
    assert client.attach(job).expires_at is None
    assert list(home.glob("spool/*")) == []
    proof = client.proof(job)
    assert sealrun.verify(proof, out).outcome_digest == job.outcome_digest
    (out / sample.name).write_bytes(os.urandom(size))
    with pytest.raises(sealrun.Error, match="match"):
        sealrun.verify(proof, out)


@pytest.mark.parametrize("size", [10, 9_000_000])
def test_a_large_result_with_no_key_expires_until_it_is_fetched(
    client: sealrun.Client, script: Script, tmp_path: Path, size: int
) -> None:
    job = client.run("lab", "script", script(f"head -c {size} /dev/zero > data"))
    assert (job.expires_at is not None) == (size > 100_000)
    client.fetch(job, tmp_path / "out")
    assert client.attach(job).expires_at is None


def test_a_result_that_was_fetched_in_a_busy_home_does_not_expire(
    client: sealrun.Client, home: Path, script: Script, tmp_path: Path
) -> None:
    job = client.run("lab", "script", script("head -c 200000 /dev/urandom > data"))
    with (home / "outbox/.lock").open("rb") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        threading.Timer(1, lock.close).start()
        client.fetch(job, tmp_path / "out")
        assert client.attach(job).expires_at is None


def test_no_part_of_a_proof_can_be_changed(client: sealrun.Client, script: Script) -> None:
    one, other = (client.proof(client.run("lab", "script", script(f"echo {n}"))) for n in (1, 2))
    assert sealrun.verify(one).stdout == "1\n"
    changes = [{part: other[part]} for part in ("job", "request", "receipt", "outcome")]
    changes += [{"worker": client.address}, {"worker_key": one["user_key"]}]
    changes += [{"outcome": one["receipt"]}, {"outcome": None, "receipt": None}]
    for part in ("worker_key", "user_key", "request", "receipt", "outcome"):
        for at in range(len(one[part]) // 2):
            flipped = bytearray.fromhex(one[part])
            flipped[at] ^= 1
            changes.append({part: flipped.hex()})
    for change in changes:
        with pytest.raises(sealrun.Error, match="proof is not valid"):
            sealrun.verify({**one, **change})


@pytest.mark.parametrize("lines", [3, 100_000])
def test_followed_logs_are_whole_and_never_repeat(
    client: sealrun.Client, script: Script, tmp_path: Path, lines: int
) -> None:
    text = f"echo first; until [ -e {tmp_path}/go ]; do sleep 0.05; done; seq {lines}; echo e >&2"
    job = client.submit("lab", "script", script(text))
    seen = {"stdout": b"", "stderr": b""}
    for stream, data in client.logs(job, follow=True):
        (tmp_path / "go").touch()
        seen[stream] += data
    numbers = "".join(f"{n + 1}\n" for n in range(lines))
    assert seen == {"stdout": f"first\n{numbers}".encode(), "stderr": b"e\n"}
    assert (
        b"".join(data for stream, data in client.logs(job) if stream == "stdout") == seen["stdout"]
    )


def test_a_list_of_files_that_cannot_be_fetched_is_warned_of(home: Path, script: Script) -> None:
    with sealrun.Client(home) as client:
        # The outcome itself holds a short listing and short output.
        job = client.run("lab", "script", script("seq 99999 > large; seq 9999"))
    assert (job.listed, job.files) == (True, ["large"])
    with cut_off(home) as client, pytest.warns(sealrun.ResultWarning):
        job = client.attach(job)
    assert (job.state, job.listed, job.files) == ("succeeded", False, [])


def test_a_deleted_result_is_gone(client: sealrun.Client, script: Script, tmp_path: Path) -> None:
    job = client.run("lab", "script", script("echo x > file"), key="k")
    assert client.delete(job).deleted
    with pytest.raises(sealrun.Expired) as gone:
        client.fetch(job, tmp_path / "out")
    assert gone.value.code == "deleted"
    assert client.run("lab", "script", script("echo x > file"), key="k").job == job.job
    assert script.starts == 1


def test_questions_send_no_request(home: Path, script: Script, tmp_path: Path) -> None:
    with cut_off(home) as client, pytest.raises(sealrun.NotYetKnown):
        client.submit("lab", "script", script("true"), key="k", timeout=0)
    with sealrun.Client(home) as client:
        assert client.attach("lab/k").state == "pending"
        with pytest.raises(sealrun.NotYetKnown):
            list(client.logs("lab/k"))
        with pytest.raises(sealrun.NotYetKnown):
            client.proof("lab/k")
        with pytest.raises(sealrun.NotYetKnown):
            client.fetch("lab/k", tmp_path / "out")
        client.run("lab", "copy", {"input": home / "relays.json"})
        assert (client.attach("lab/k").state, script.starts) == ("pending", 0)
        assert client.wait("lab/k").state == "succeeded"


def test_a_note_on_a_success_is_warned_of(client: sealrun.Client, script: Script) -> None:
    with pytest.warns(sealrun.ResultWarning, match="outside.dat"):
        client.run("lab", "script", script(f"ln -s {script.counter} outside.dat"))


def test_a_large_result_in_memory_is_not_collected(
    client: sealrun.Client, cluster: Cluster, script: Script
) -> None:
    large = client.run("lab", "script", script("seq 12000; seq 12000 >&2"), key="large")
    assert large.stdout and large.stderr and not large.files
    small = client.run("lab", "script", script("seq 3"), key="small")
    deadline = time.monotonic() + 30
    while small.job in (
        kept := cluster.cli("worker", "kept", "--json", "--dir", cluster.worker_dir)
    ):
        assert time.monotonic() < deadline, "the home keeps a small one"
    assert large.job in kept


def test_workers_are_asked_whether_they_are_online(client: sealrun.Client, home: Path) -> None:
    assert [worker.online for worker in client.workers()] == [True]
    with cut_off(home) as offline:
        assert [worker.online for worker in offline.workers()] == [False]


def test_the_last_lines_of_a_log(client: sealrun.Client, script: Script) -> None:
    job = client.run("lab", "script", script("seq 5"))
    assert list(client.logs(job, tail=2)) == [("stdout", b"4\n5\n")]


@pytest.mark.parametrize("size", [10, 9_000_000])
def test_a_result_is_the_next_jobs_input(
    client: sealrun.Client, script: Script, tmp_path: Path, size: int
) -> None:
    go = tmp_path / "go"
    text = f"until [ -e {go} ]; do sleep 0.05; done; head -c {size} /dev/zero > data"
    first = client.submit("lab", "script", script(text))
    second = client.submit("lab", "copy", {"input": first.url("data")})
    missing = client.submit("lab", "copy", {"input": first.url("other")})
    assert (second.state, second.sources[0].outcome_digest) == ("accepted", None)
    go.touch()
    assert client.fetch(client.wait(second), tmp_path / "out")[0].read_bytes() == bytes(size)
    digest = client.wait(first).outcome_digest
    source = sealrun.Source("input", first.worker_address, first.job, "data", digest)
    assert sealrun.verify(client.proof(second)).sources == [source]
    with pytest.raises(sealrun.Failed, match="other") as failed:
        client.wait(missing)
    assert failed.value.job.started is False


def test_specs_name_each_other(client: sealrun.Client, script: Script) -> None:
    def copy(key: str, source: str) -> sealrun.Spec:
        return sealrun.Spec("lab", "copy", {"input": f"sealrun://lab/{source}/data"}, key=key)

    with pytest.raises(sealrun.Error) as circle:
        client.submit_many([copy("a", "b"), copy("b", "a")])
    assert (circle.value.code, client.jobs()) == ("bad_source", [])
    make = sealrun.Spec("lab", "script", script("echo > data"), key="a")
    ids = client.submit_many([copy("c", "b"), copy("b", "a"), make])
    jobs = [client.wait(job) for job in ids]
    assert [(job.key, job.files) for job in jobs] == [(key, ["data"]) for key in "cba"]
    assert [job.sources[0].job for job in jobs[:2]] == ids[1:]


def test_steps_that_are_partly_sent_name_those_that_were(
    client: sealrun.Client, script: Script
) -> None:
    make = sealrun.Spec("lab", "script", script("echo > data"), key="a")
    refused = sealrun.Spec("lab", "typed", {"cycles": "five", "paired": True}, key="b")
    copy = sealrun.Spec("lab", "copy", {"input": "sealrun://lab/b/data"}, key="c")
    with pytest.raises(sealrun.PartlySent) as partly:
        client.submit_many([copy, make, refused])
    states = [client.wait(job, check=False).state for job in partly.value.ids]
    assert states == ["succeeded", "refused"]


@pytest.mark.parametrize("size", [10, 5_000_000, 20_000_000])
def test_a_run_saves_its_result_and_a_fetch_can_take_part_of_it(
    client: sealrun.Client, script: Script, tmp_path: Path, size: int
) -> None:
    text = f"mkdir qc; echo fine > qc/a.html; head -c {size} /dev/urandom > data; echo log"
    whole, part = tmp_path / "whole", tmp_path / "part"
    job = client.run("lab", "script", script(text), out=whole)
    assert (job.stdout, job.files, job.expires_at) == ("log\n", ["data", "qc/a.html"], None)
    sealrun.verify(client.proof(job), whole)
    assert client.fetch(job, part, only="*/*.html") == [part / "qc/a.html"]
    assert [path.name for path in part.iterdir()] == ["qc"]
    assert client.fetch(job, part, only=["data", "stdout"]) == [part / "data", part / "stdout"]
    assert (part / "data").read_bytes() == (whole / "data").read_bytes()
    with pytest.raises(sealrun.Error, match="has no"):
        client.fetch(job, part, only="*.vcf")
    with pytest.raises(ValueError, match="inside the result"):
        client.fetch(job, part, only="/data")

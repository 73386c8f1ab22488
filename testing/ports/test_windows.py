"""The Windows builds, under Wine."""

from __future__ import annotations

import json
import os
import random
import signal
import stat
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import Laptop, eventually, linux, windows_path

MIB = 1 << 20

# Each file holds its own number.
ODD_NAMES = r"""
mkdir 'dir:'; n=0
for name in 'a\b' '..\..\up' C: CON aux.txt 'dot.' 'space ' README readme $'e\xcc\x81' \
    $'\xc3\xa9' $'\xff' dir:/NUL; do
  echo $((n += 1)) > "$name"
done
chmod +x README; ln -s dir:/NUL link; echo out
"""
SAVED_AS = [
    *["a%5Cb", "..%5C..%5Cup", "C%3A", "%43ON", "%61ux.txt", "dot%2E", "space%20", "README"],
    *["readme (2)", "e\u0301", "\u00e9 (2)", "%FF", "dir%3A/%4EUL"],
]


def tree(folder: Path) -> dict[str, bytes]:
    files = (path for path in folder.rglob("*") if path.is_file())
    return {str(path.relative_to(folder)): path.read_bytes() for path in files}


def hold(folder: Path) -> str:
    """A task that counts its starts, and runs until `go` exists."""
    return f"text=echo >> '{folder}/starts'; until [ -e '{folder}/go' ]; do sleep 0.05; done"


def test_server_commands_say_that_they_need_linux(laptop: Laptop) -> None:
    for line in ["worker run --dir lab", "relay --dir relay", "mirror", "cluster up", "demo"]:
        assert laptop.json(*line.split(), code=1)["error"]["code"] == "linux_only"


def test_the_home_is_private_and_doctor_notices_when_it_is_not(laptop: Laptop) -> None:
    home = laptop.folder / "home"
    # Wine turns an access list into a mode.
    for path in [home, home / "identity", home / "outbox", next(home.glob("outbox/00000001-*"))]:
        assert path.stat().st_mode & stat.S_IRWXO == 0, path
    laptop.run("doctor")
    home.chmod(0o755)
    assert "icacls" in laptop.run("doctor", code=1)


def test_inputs_come_back_as_they_were_sent(laptop: Laptop) -> None:
    reads = laptop.folder / "my data/reads"
    deep = reads.joinpath(*["a folder with a name of some length"] * 9)
    deep.mkdir(parents=True)
    (deep / "größe.txt").write_text("past the limit of 260 characters\n")
    (reads / "empty").touch()
    for out, size in [("small", 1000), ("large", 9 * MIB)]:
        (reads / "S1.fastq").write_bytes(random.Random(size).randbytes(size))
        laptop.run("run", "lab", "copy", r"input=my data\reads", "--out", rf"results\{out}")
        assert tree(laptop.folder / "results" / out / "reads") == tree(reads)


@pytest.mark.parametrize("padding", [0, MIB])
def test_names_that_windows_cannot_hold_are_mapped_and_verify(laptop: Laptop, padding: int) -> None:
    text, out = f"text={ODD_NAMES}head -c {padding} /dev/zero > padding", laptop.folder / "a/b/out"
    run = laptop.start("run", "lab", "script", text, "--out", r"a\b\out", "--json")
    stdout, stderr = laptop.finish(run)
    job, saved = json.loads(stdout), tree(laptop.folder / "a")
    (listing,) = (path.name for path in out.glob(".sealrun-listing-*"))
    del saved[f"b/out/{listing}"]
    expected = {name: f"{number}\n".encode() for number, name in enumerate(SAVED_AS, 1)}
    expected |= {"link.symlink": b"dir%3A/%4EUL", "padding": bytes(padding), "stdout": b"out\n"}
    assert saved == {f"b/out/{name}": content for name, content in expected.items()}
    assert {*job["files"], "stdout"} == set(expected)
    assert {"name": "CON", "saved_as": "%43ON"} in job["renamed"]
    assert 'cannot hold "a\\b", so it is saved as "a%5Cb"' in stderr

    laptop.run("fetch", job["job"], "--out", r"a\b\out")
    # As from a machine that never fetched the result.
    proof = {**json.loads(laptop.run("proof", job["job"])), "listing": None}
    (laptop.folder / "proof.json").write_text(json.dumps(proof), encoding="utf-16")
    laptop.run("verify", "proof.json", r"a\b\out")
    linux("verify", laptop.folder / "proof.json", out)
    (out / "readme (2)").write_text("0\n")
    assert laptop.json("verify", "proof.json", r"a\b\out", code=1)["error"]["code"] == "files_differ"


def test_a_download_that_was_killed_resumes(laptop: Laptop) -> None:
    content, proxy = random.Random(1).randbytes(40 * MIB), laptop.proxy
    (laptop.folder / "source").write_bytes(content)
    laptop.run("run", "lab", "script", f"text=cp '{laptop.folder}/source' big", "--key", "K")

    def written() -> int:
        partial = laptop.folder.glob("out/.sealrun-partial-*/*")
        return sum(file.stat().st_blocks * 512 for file in partial)

    proxy.allowed = proxy.passed + 39 * MIB
    first = laptop.start("fetch", "lab/K", "--out", "out")
    eventually(lambda: written() > 24 * MIB)
    first.kill()
    first.wait()
    assert not (laptop.folder / "out/big").exists()
    before, proxy.allowed = proxy.passed, float("inf")

    # Two at once take turns at the folder.
    for process in [laptop.start("fetch", "lab/K", "--out", "out") for _ in range(2)]:
        laptop.finish(process)
    assert tree(laptop.folder / "out") == {"big": content}
    assert os.listdir(laptop.folder / "out") == ["big"]
    assert proxy.passed - before < len(content)


def test_a_killed_client_does_not_run_its_job_twice(laptop: Laptop) -> None:
    command, starts = ["run", "lab", "script", hold(laptop.folder)], laptop.folder / "starts"
    first = laptop.start(*command)
    eventually(starts.exists)
    first.kill()
    first.wait()
    error = laptop.json(*command, code=1)["error"]
    assert error["code"] == "already_open"
    (laptop.folder / "go").touch()
    assert laptop.json("wait", error["job"]["job"])["state"] == "succeeded"
    assert starts.read_text() == "\n"


def test_ctrl_c_detaches_and_cancel_stops_the_job(laptop: Laptop) -> None:
    run = laptop.start("run", "lab", "script", hold(laptop.folder), "--key", "K")
    eventually((laptop.folder / "starts").exists)
    run.send_signal(signal.SIGINT)
    laptop.finish(run, code=14)
    laptop.run("cancel", "lab/K", code=11)


def test_processes_share_a_home_while_its_outbox_rolls(laptop: Laptop) -> None:
    keys = [[f"S{sheet}-{row}" for row in range(8)] for sheet in range(3)]
    keys[0][0] = "CON"
    for sheet, own in enumerate(keys):
        rows = [f"lab,script,{key},yes {key} | head -c 60000 || true" for key in own]
        (laptop.folder / f"{sheet}.csv").write_text("\r\n".join(["worker,task,key,text", *rows]))
    for process in [laptop.start("batch", f"{n}.csv", "--out", "out") for n in range(len(keys))]:
        laptop.finish(process)
    assert any(laptop.folder.glob("home/outbox/00000002-*"))
    jobs = laptop.json("jobs", "--all")
    assert sorted(job["key"] for job in jobs) == sorted(key for own in keys for key in own)
    for job in jobs:
        folder = job["job"] if job["key"] == "CON" else job["key"]
        assert (laptop.folder / "out" / folder / "stdout").read_text().startswith(job["key"])


def test_a_damaged_outbox_is_repaired_and_a_key_is_rotated(laptop: Laptop) -> None:
    job = laptop.json("run", "lab", "script", "text=true", "--key", "K")["job"]
    with next(laptop.folder.glob("home/outbox/00000001-*")).open("r+b") as segment:
        segment.write(b"damage")
    assert laptop.json("jobs", code=1)["error"]["code"] == "damaged_outbox"
    laptop.run("repair")
    before = laptop.run("address")
    assert laptop.run("rotate-key") == laptop.run("address") != before
    assert laptop.json("status", "lab/K")["job"] == job


def test_a_locked_home_is_waited_for_until_its_holder_dies(laptop: Laptop) -> None:
    lock = r"""
import ctypes, msvcrt
segment = open(r"home\outbox\.lock", "r+b")
handle = ctypes.c_void_p(msvcrt.get_osfhandle(segment.fileno()))
print(ctypes.windll.kernel32.LockFile(handle, 0, 1 << 30, 1, 0), flush=True)
input()
"""
    holder = laptop.start("-c", lock, program="WINDOWS_PYTHON")
    assert holder.stdout and holder.stdout.readline() == "1\n"
    command = ["run", "lab", "script", "text=true"]
    patient = laptop.start(*command)
    assert laptop.json(*command, "--wait", "1s", code=1)["error"]["code"] == "home_locked"
    holder.kill()
    laptop.finish(patient)
    assert len(laptop.json("jobs")) == 1


def test_a_fleet_is_administered(laptop: Laptop) -> None:
    laptop.run("fleet", "init", "core")
    laptop.run("fleet", "invite", "ada", "--group", "genomics")
    assert laptop.run("fleet", "enrol", "seq1").startswith("sealrun-")
    assert "genomics" in laptop.run("fleet", "people")


def test_the_python_package(laptop: Laptop) -> None:
    script = windows_path(Path(__file__).with_name("on_windows.py"))
    assert laptop.finish(laptop.start("-B", script, program="WINDOWS_PYTHON"))[0] == "done\n"


def test_a_restored_home_and_its_copy_keep_each_others_jobs(wine: None) -> None:
    scripts = Path("testing/regressions")
    script = scripts / "connectors/a-restored-windows-home-overwrites-its-synchronised-copy.py"
    env = {**os.environ, "PYTHONPATH": str(scripts), "LD_PRELOAD": os.environ["WINE_PRELOAD"]}
    subprocess.run([sys.executable, script], env=env, check=True, timeout=600)

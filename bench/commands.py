#!/usr/bin/env python3
"""Times each command and its Python twin on a local cluster, for sets of a given size.

    bench/commands.py target/release/sealrun --rows 1000 --rows 10000 [WORD ...]

It prints each step's wall time, CPU time and peak memory. With words, it prints only the steps that
have one in their names. The twins need the `sealrun` package, and are left out without it.
"""

import argparse
import importlib.util
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TASKS = """
[tasks.noise]
command = ["/usr/bin/head", "-c", "{bytes}", "/dev/urandom"]
params.bytes = { type = "int", default = 3000 }
params.sample = { type = "string", default = "" }

[tasks.size]
command = ["/usr/bin/du", "-s", "{input}"]
params.input = { type = "file" }

[tasks.files]
command = ["/bin/sh", "-c", 'cd "$SEALRUN_OUT" && seq "$0" | split -l 1 -a 6', "{count}"]
params.count = { type = "int" }
"""
TWIN = """
import asyncio, sys, sealrun
from sealrun import Spec
rows = int(sys.argv[1])
specs = [Spec("w1", "echo", {"text": f"P{n}"}, key=f"P{n}x") for n in range(rows)]
keys = [f"w1/{spec.key}" for spec in specs]
async def gather(call):
    async with sealrun.AsyncClient() as client:
        await asyncio.gather(*(call(client, n) for n in range(rows)))
with sealrun.Client() as client:
    %s
"""


class Bench:
    def __init__(self, program: Path, folder: Path, rows: int, words: list[str]) -> None:
        self.program, self.folder, self.rows, self.words = program, folder, rows, words
        self.home, self.worker = folder / "cluster/client", folder / "cluster/w1"

    def spawn(self, name: str, command: list[object], home: Path | None = None) -> str:
        env = {**os.environ, "SEALRUN_HOME": str(home or self.home)}
        with tempfile.TemporaryFile() as out, tempfile.TemporaryFile() as errors:
            began, words = time.monotonic(), list(map(str, command))
            child = subprocess.Popen(words, env=env, cwd=self.folder, stdout=out, stderr=errors)
            _, status, used = os.wait4(child.pid, 0)
            took, code = time.monotonic() - began, os.waitstatus_to_exitcode(status)
            out.seek(0)
            errors.seek(0)
            if name and (not self.words or any(word in name for word in self.words)):
                problem = f"  exit {code}: {errors.read()[-160:]!r}" if code in (1, 2) else ""
                print(
                    f"{name:<46}{self.rows:>7}{took:>8.2f} s{used.ru_utime:>8.2f} s user"
                    f"{used.ru_stime:>8.2f} s system{used.ru_maxrss >> 10:>6} MiB{problem}",
                    flush=True,
                )
            # A child inherits this process's peak memory, so long output is left unread.
            return out.read(8 << 20).decode(errors="replace")

    def command(self, name: str, *words: object, home: Path | None = None) -> str:
        return self.spawn(name, [self.program, *words], home)

    def twin(self, name: str, code: str) -> None:
        self.spawn(f"Python {name}", [sys.executable, "-c", TWIN % code, self.rows])

    def sheet(self, name: str, header: str, rows: list[str]) -> str:
        (self.folder / name).write_text("\n".join([header, *rows, ""]))
        return name

    def new_home(self, name: str) -> Path:
        home = self.folder / name
        home.mkdir(mode=0o700)
        for file in ["identity", "relays.json"]:
            shutil.copy(self.home / file, home)
        address = self.command("", "worker", "address", "--dir", self.worker).strip()
        self.command("", "add", "w1", address, home=home)
        return home


def sheets(bench: Bench) -> None:
    names = [f"{random.randbytes(5).hex()}x" for _ in range(bench.rows)]
    keyed = bench.sheet("keyed.csv", "worker,task,key", [f"w1,noise,K{it}" for it in names])
    plain = bench.sheet("plain.csv", "worker,task,sample", [f"w1,noise,{it}" for it in names])
    bench.command("batch --check", "batch", keyed, "--check")
    bench.command("batch, with keys", "batch", keyed)
    bench.command("batch, with keys, repeated", "batch", keyed)
    bench.command("batch, with keys, collected", "batch", keyed, "--out", "out")
    bench.command("batch, with keys, collected again", "batch", keyed, "--out", "out")
    bench.command("batch, with keys, from a new home", "batch", keyed, home=bench.new_home("a"))
    bench.command("batch, without keys", "batch", plain)
    bench.command("batch, without keys, repeated", "batch", plain)
    bench.command("batch, without keys, from a new home", "batch", plain, home=bench.new_home("b"))
    bench.command("jobs", "jobs")
    bench.command("jobs --all", "jobs", "--all")
    bench.command("jobs --all --json", "jobs", "--all", "--json")
    bench.command("jobs --worker --all", "jobs", "--worker", "w1", "--all")
    bench.command("worker export", "worker", "export", "--dir", bench.worker)
    bench.command("worker status", "worker", "status", "--dir", bench.worker)
    job = f"w1/K{names[0]}"
    for words in [["status", job], ["wait", job], ["logs", job], ["proof", job], ["doctor"]]:
        bench.command(f"{words[0]}, in that home", *words)
    bench.command("run --key, in that home", "run", "w1", "echo", "--key", "one")
    bench.command("delete, of many", "delete", *(f"w1/K{it}" for it in names[:20_000]))
    bench.command("repair", "repair")
    bench.command("repair, of a new home", "repair", home=bench.new_home("c"))


def cancels(bench: Bench) -> None:
    bench.command("", "worker", "pause", "--dir", bench.worker)
    for letter in "CD":
        rows = [f"w1,echo,{letter}{n}x" for n in range(bench.rows)]
        sheet = bench.sheet(f"{letter}.csv", "worker,task,key", rows)
        bench.command("batch --leave", "batch", sheet, "--leave")
    bench.command("jobs --open", "jobs", "--open")
    bench.command("resume", "resume")
    bench.command("batch --cancel", "batch", "C.csv", "--cancel")
    keys = [f"w1/D{n}x" for n in range(min(bench.rows, 20_000))]
    bench.command("cancel, of many", "cancel", *keys)
    bench.command("", "batch", "D.csv", "--cancel")
    bench.command("", "worker", "resume", "--dir", bench.worker)


def files(bench: Bench) -> None:
    (bench.folder / "in").mkdir()
    for n in range(bench.rows):
        (bench.folder / f"in/{n}").write_bytes(random.randbytes(200))
    bench.command("run, with a folder of inputs", "run", "w1", "size", "input=in")
    rows = [f"w1,size,I{n}x,in/{n}" for n in range(bench.rows)]
    sheet = bench.sheet("inputs.csv", "worker,task,key,input", rows)
    bench.command("batch, with an input in each row", "batch", sheet)
    made = ["run", "w1", "files", f"count={bench.rows}", "--key", "F", "--json"]
    names = json.loads(bench.command("run, with a result of many files", *made))["files"]
    bench.command("fetch, of many files", "fetch", "w1/F", "--out", "files")
    bench.command("fetch --only", "fetch", "w1/F", "--out", "one", "--only", names[-1])
    (bench.folder / "proof").write_text(bench.command("proof, of many files", "proof", "w1/F"))
    bench.command("verify, of many files", "verify", "proof", "files")
    rows = [f"w1,size,S{n}x,sealrun://w1/I{n}x/stdout" for n in range(bench.rows)]
    sheet = bench.sheet("steps.csv", "worker,task,key,input", rows)
    bench.command("batch, with a source in each row", "batch", sheet)


def links(bench: Bench) -> None:
    (bench.folder / "links/0").mkdir(parents=True)
    for depth in range(1, 40):
        (bench.folder / f"links/{depth}").mkdir()
        for name in "ab":
            (bench.folder / f"links/{depth}/{name}").symlink_to(f"../{depth - 1}")
    bench.command("run, refused for doubled links", "run", "w1", "size", "input=links/30")


def twins(bench: Bench) -> None:
    if not importlib.util.find_spec("sealrun"):
        return
    bench.twin("with no call", "pass")
    bench.twin("batch", "client.batch(specs)")
    bench.twin("submit_many, repeated", "client.submit_many(specs)")
    bench.twin("as_completed, by IDs", "list(client.as_completed(client.submit_many(specs)))")
    bench.twin("as_completed, by keys", "list(client.as_completed(keys))")
    bench.twin("wait, in a loop of a tenth", "[client.wait(it) for it in keys[: rows // 10]]")
    run = 'asyncio.run(gather(lambda client, n: client.run("w1", "echo", {"text": n}%s)))'
    bench.twin("run, gathered", run % "")
    bench.twin("run, gathered, with keys", run % ', key=f"G{n}x"')
    bench.twin("jobs", "client.jobs(rows)")
    bench.twin("history", 'client.history("w1", limit=rows)')
    bench.twin("cancel_many, of ended jobs", "client.cancel_many(keys)")
    bench.twin("delete_many", "client.delete_many(keys)")


def main() -> None:
    groups = {it.__name__: it for it in [sheets, cancels, files, links, twins]}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("words", nargs="*")
    parser.add_argument("--rows", type=int, action="append")
    parser.add_argument("--group", choices=groups, action="append")
    args = parser.parse_intermixed_args()
    for rows in args.rows or [1000]:
        with tempfile.TemporaryDirectory() as folder:
            bench = Bench(args.program.resolve(), Path(folder), rows, args.words)
            up = [bench.program, "--json", "cluster", "up", "--dir", bench.folder / "cluster"]
            with subprocess.Popen(up, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as cluster:
                try:
                    assert cluster.stdout and cluster.stdout.readline(), "the cluster did not start"
                    with (bench.worker / "worker.toml").open("a") as settings:
                        settings.write(TASKS)
                    bench.command("", "worker", "reload", "--dir", bench.worker)
                    for group in args.group or groups:
                        groups[group](bench)
                finally:
                    cluster.terminate()


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times large results on real nodes, with each party's peak memory, beside rsync.

SEALRUN_BIN=target/release/sealrun bench/results.py [--line-mb-s 10 --rtt-ms 40] FILESxBYTES…

`4x250e6` is four files of 250 MB. A shape needs seven times its size in $TMPDIR, and gives one line of
JSON. On a limited line the task writes at 60% of its rate. Python is timed if it can import sealrun.
"""

import argparse
import importlib.util
import json
import os
import shutil
import subprocess
import sys
import time
import zlib
from pathlib import Path
from types import SimpleNamespace

sys.path.insert(0, str(Path(__file__).parents[1] / "testing/regressions"))
from rig import BINARY, Line, Rig, free_port, need, until

REPORT = b"<html>" * 18_000
# No two blocks are equal, so nothing is sent only once by luck. The answer sums the files' checksums.
INSTRUMENT = """
import os, sys, time, zlib
folder, files, size, rate, record = sys.argv[1], *map(int, sys.argv[2:5]), sys.argv[5]
block, began, written, answer = bytearray(os.urandom(min(size, 1 << 20))), time.time(), 0, 0
for number in range(files):
    if number % 1000 == 0:
        os.makedirs(lane := f"{folder}/lane{number // 1000:04}")
    with open(f"{lane}/tile-{number:07}.bin", "wb") as file:
        checksum = 0
        for offset in range(0, size, len(block)):
            block[:8] = written.to_bytes(8, "big")
            part = memoryview(block)[: size - offset]
            written, checksum = written + file.write(part), zlib.crc32(part, checksum)
            part.release()
            if rate:
                time.sleep(max(0, began + written / rate - time.time()))
    answer += checksum
open(f"{folder}/report.html", "wb").write(b"<html>" * 18_000)
open(record, "w").write(f"{answer} {time.time()}")
"""
PYTHON = "import sealrun\nwith sealrun.Client() as client: client.{}"


class Bench:
    def __init__(self, rig: Rig, shape: tuple[int, int], args: argparse.Namespace) -> None:
        self.rig, self.args, self.got = rig, args, rig.dir / "got"
        self.figures: dict[str, object] = {"files": shape[0], "mb": shape[0] * shape[1] // 10**6}
        self.record, script = rig.lab / "record", rig.lab / "instrument.py"
        script.write_text(INSTRUMENT)
        pace = int(args.line_mb_s * 0.6e6)
        self.instrument = lambda to: [sys.executable, *map(str, (script, to, *shape, pace, self.record))]
        task = f"[tasks.write]\ncommand = {json.dumps(self.instrument('.'))}\n"
        rig.add_worker("w", rig.add_user(urls=self.through_line(rig)), self.through_line(rig), tasks=task)

    def through_line(self, servers: Rig | SimpleNamespace) -> list[str]:
        rtt_s, rate = self.args.rtt_ms / 1000, self.args.line_mb_s * 1e6
        return Line(servers, rtt_s, rate).urls if rtt_s or rate else servers.urls

    def time(self, name: str, *command: object) -> None:
        """Notes its seconds, and its peak memory in MiB."""
        began, rig = time.monotonic(), self.rig
        with open(rig.dir / "log", "w+") as log:
            words = list(map(str, command))
            child = subprocess.Popen(words, env=rig.env("alice"), cwd=rig.dir, stdout=log, stderr=log)
            _, status, usage = os.wait4(child.pid, 0)
        need(status == 0, f"{name} failed: {(rig.dir / 'log').read_text()[-400:]}")
        self.figures[name] = [round(time.monotonic() - began, 2), usage.ru_maxrss >> 10]

    def note_wait(self, name: str) -> None:
        self.figures[name] = round(time.time() - float(self.record.read_text().split()[1]), 2)

    def check_and_remove(self, is_whole: bool = True) -> None:
        answer = 0
        for lane in self.got.glob("lane*"):
            for path in lane.iterdir():
                with open(path, "rb", buffering=0) as file:
                    checksum = 0
                    while block := file.read(1 << 17):
                        checksum = zlib.crc32(block, checksum)
                answer += checksum
        need(answer == is_whole * int(self.record.read_text().split()[0]), "the files differ")
        need((self.got / "report.html").read_bytes() == REPORT, "the report differs")
        shutil.rmtree(self.got)
        os.sync()

    def sealrun(self) -> None:
        self.time("run", BINARY, "run", "w", "write", "--key", "K", "--out", "got")
        self.note_wait("wait_after_stop")
        self.check_and_remove()
        ways = {"fetch": [BINARY, "fetch", "w/K", "--out", "got"]}
        if "--only" in self.rig.cli("fetch", "--help").stdout:
            ways["only"] = [*ways["fetch"], "--only", "report.html"]
            if importlib.util.find_spec("sealrun"):
                ways["python_fetch"] = [sys.executable, "-c", PYTHON.format("fetch('w/K', 'got')")]
                ways["python_only"] = [
                    sys.executable,
                    "-c",
                    PYTHON.format("fetch('w/K', 'got', only='report.html')"),
                ]
        for name, command in ways.items():
            self.time(name, *command)
            self.check_and_remove("only" not in name)
        self.time("status", BINARY, "status", "w/K")
        peaks = {name: peak_mib(process.pid) for name, process in self.rig.processes.items()}
        self.figures |= {"worker_mib": peaks.pop("w"), "node_mib": max(peaks.values())}
        self.rig.cli("delete", "w/K")

    def rsync(self) -> None:
        """One hop, with no encryption and no copies on mirrors. It ends with a sync, as sealrun does."""
        source, port, settings = self.rig.dir / "source", free_port(), self.rig.dir / "rsyncd.conf"
        source.mkdir()
        settings.write_text(f"use chroot = no\nuid = {os.getuid()}\n[run]\npath = {source}\n")
        daemon = f"rsync --daemon --no-detach --address=127.0.0.1 --port={port} --config={settings}"
        self.rig.processes["rsync"] = subprocess.Popen(daemon.split(), stdin=subprocess.DEVNULL)
        server = SimpleNamespace(ports=[port], scheme="rsync", urls=[f"rsync://127.0.0.1:{port}"])
        copy = [
            "sh",
            "-c",
            f"rsync -a --delete {self.through_line(server)[0]}/run/ {self.got} && sync -f {self.got}",
        ]
        until(lambda: subprocess.run(copy, capture_output=True).returncode == 0, "rsync's daemon")
        with subprocess.Popen(self.instrument(source)) as instrument:
            while self.args.line_mb_s and instrument.poll() is None:
                subprocess.run(copy, capture_output=True)
        if self.args.line_mb_s:
            subprocess.run(copy, check=True)
            self.note_wait("wait_with_rsync_in_a_loop")
            self.check_and_remove()
        os.sync()
        self.time("rsync", *copy)
        self.check_and_remove()


def peak_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def shape(text: str) -> tuple[int, int]:
    files, size = (int(float(number)) for number in text.split("x"))
    return files, size


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", type=shape, nargs="+", metavar="FILESxBYTES")
    parser.add_argument("--line-mb-s", type=float, default=0, help="each way, of the lab and of the user")
    parser.add_argument("--rtt-ms", type=float, default=0)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--no-rsync", action="store_true")
    args = parser.parse_args()
    for each in args.shapes:
        with Rig(relays=args.nodes) as rig:
            bench = Bench(rig, each, args)
            bench.sealrun()
            if not args.no_rsync:
                bench.rsync()
        print(json.dumps(bench.figures, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Measures what share of the product's lines the simulator runs, for each crate and in all.

`run` counts the executable lines that some seed reached, out of those in the `sealrun` program.
`in run files` counts every line of each file of which a seed reached anything, out of all files.
Tests and the fake disk are left out of both. It needs the llvm-cov and llvm-profdata of the LLVM
version that `rustc -vV` names, from `rustup component add llvm-tools` or in $LLVM_BIN.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = ROOT / "target" / "coverage"
NOT_PRODUCT = re.compile(r"/(tests|fake)(\.rs$|/)")
INLINE_TESTS = re.compile(r"^#\[cfg\(test\)\]\nmod \w+ \{", re.MULTILINE)


def output(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def llvm(tool: str) -> Path:
    rustups = Path(output("rustc", "--print", "target-libdir").strip()).parent / "bin"
    path = Path(os.environ.get("LLVM_BIN", rustups)) / tool
    if not path.exists():
        sys.exit(f"{path} is missing: run `rustup component add llvm-tools`, or set LLVM_BIN")
    return path


def product() -> dict[Path, int]:
    """Each source file, with its lines up to its own tests."""
    files = (
        it for it in ROOT.glob("crates/*/src/**/*.rs") if not NOT_PRODUCT.search(str(it.relative_to(ROOT)))
    )
    return {file: INLINE_TESTS.split(file.read_text())[0].count("\n") for file in files}


def measure(seeds: int, processes: int, scratch: Path) -> str:
    """Returns an lcov report. Threads would fight over the counters, so it uses processes."""
    # Counters in the libraries, which are not counted, would only slow the cryptography down.
    wrapper = TARGET / "instrument"
    if not wrapper.exists():
        TARGET.mkdir(parents=True, exist_ok=True)
        wrapper.write_text('#!/bin/sh\nexec "$@" -Cinstrument-coverage\n')
        wrapper.chmod(0o755)
    env = os.environ | {"RUSTC_WORKSPACE_WRAPPER": str(wrapper)}
    build = [
        "cargo",
        "build",
        "-q",
        "--profile=sim",
        "-p=sealrun-sim",
        "-p=sealrun",
        f"--target-dir={TARGET}",
    ]
    subprocess.run(build, cwd=ROOT, env=env, check=True)
    sim, share = TARGET / "sim" / "sealrun-sim", -(-seeds // processes)
    env["LLVM_PROFILE_FILE"] = str(scratch / "%p.profraw")
    flags = ([f"--from={first}", f"--seeds={min(share, seeds - first)}"] for first in range(0, seeds, share))
    runs = [subprocess.Popen([sim, "--threads=1", *it], env=env, stdout=subprocess.DEVNULL) for it in flags]
    if any([run.wait() for run in runs]):
        print("warning: a seed failed, so the figures may be low", file=sys.stderr)
    profile = scratch / "all.profdata"
    output(llvm("llvm-profdata"), "merge", "--sparse", "-o", profile, *scratch.glob("*.profraw"))
    objects = [str(sim), f"--object={TARGET / 'sim' / 'sealrun'}"]
    return output(
        llvm("llvm-cov"), "export", "--format=lcov", f"--instr-profile={profile}", *objects, ROOT / "crates"
    )


def count(report: str) -> dict[str, Counter[str]]:
    lines: dict[Path, dict[int, bool]] = defaultdict(dict)
    for record in report.split("SF:")[1:]:
        hits = re.findall(r"^DA:(\d+),(\d+)", record, re.MULTILINE)
        lines[Path(record.partition("\n")[0])] |= {int(line): times != "0" for line, times in hits}
    sums: dict[str, Counter[str]] = defaultdict(Counter)
    for file, length in sorted(product().items()):
        reached = sum(lines[file].values())
        for name in (file.relative_to(ROOT).parts[1], "all"):
            sums[name].update(
                run=reached, executable=len(lines[file]), in_run=length * bool(reached), lines=length
            )
    return sums


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seeds", type=int, default=600)
    parser.add_argument("--processes", type=int, default=2)
    args = parser.parse_args()
    llvm("llvm-cov")
    with tempfile.TemporaryDirectory() as scratch:
        sums = count(measure(args.seeds, args.processes, Path(scratch)))
    print(f"{'':10}{'run':>24}{'in run files':>24}")
    for name, it in sorted(sums.items(), key=lambda item: item[0] == "all"):
        pairs = [(it["run"], it["executable"]), (it["in_run"], it["lines"])]
        print(
            f"{name:10}"
            + "".join(f"{part:8} of{whole:6}{part / max(whole, 1):7.1%}" for part, whole in pairs)
        )


if __name__ == "__main__":
    main()

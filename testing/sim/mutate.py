#!/usr/bin/env python3
"""Shows that the simulator's checks can fail.

Applies each mutant of mutants/*.toml to a scratch copy of the source under target/, and prints the
first seed at which a promise breaks. A mutant that names a scripted `story` must fail that instead.
One with `seeds = [FIRST, STEP]` is tried only on those, which tell one kind of story.
Exits with 1 if a mutant survives, or no longer applies.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
SCRATCH = ROOT / "target" / "mutants"
UNMUTATED = SCRATCH / "unmutated"
BROKEN_PROMISE = re.compile(r"^seed (\d+): ((?:P\d|custody|truth|access|progress): .*)$", re.MULTILINE)
LARGEST_BATCH = 2000
PROFILE = ["-q", "--profile", "sim", "--target-dir", str(SCRATCH / "target")]
PACKAGE = [*PROFILE, "-p", "sealrun-sim"]
STORIES = ["cargo", "test", *PACKAGE, "--lib"]


def copy_source() -> None:
    """Keeps the scratch build folder. The copies get new times, so Cargo rebuilds them."""
    skipped = shutil.ignore_patterns("target")
    for name in ("crates", "testing"):
        shutil.rmtree(SCRATCH / name, ignore_errors=True)
        shutil.copytree(ROOT / name, SCRATCH / name, ignore=skipped, copy_function=shutil.copy)
    for name in ("Cargo.toml", "Cargo.lock"):
        shutil.copy(ROOT / name, SCRATCH / name)


def misfit(edits: list[list[str]]) -> str | None:
    for file, old, _ in edits:
        if not (ROOT / file).exists() or (ROOT / file).read_text().count(old) != 1:
            return f"{file} no longer has exactly one {old!r}"
    return None


def apply(edits: list[list[str]]) -> None:
    for file, old, new in edits:
        (SCRATCH / file).write_text((SCRATCH / file).read_text().replace(old, new))


def build() -> Path | None:
    built = subprocess.run(["cargo", "build", *PACKAGE], cwd=SCRATCH, capture_output=True, text=True)
    if built.returncode != 0:
        print(built.stderr, file=sys.stderr)
        return None
    return SCRATCH / "target" / "sim" / "sealrun-sim"


def passes_unmutated(seed: int) -> bool:
    return subprocess.run([UNMUTATED, f"--from={seed}", "--seeds=1"], capture_output=True).returncode == 0


def hunt(seeds: int, threads: int, start: int = 0, step: int = 1) -> str | None:
    """Returns the lowest seed that breaks a promise only with the mutant, and how."""
    if not (simulator := build()):
        return None
    first = 0
    while first < seeds:
        count = min(max(first, 50), LARGEST_BATCH, seeds - first)
        flags = [f"--from={start + first * step}", f"--step={step}", f"--seeds={count}"]
        flags += [f"--max-failures={count}", f"--threads={threads}"]
        ran = subprocess.run([simulator, *flags], capture_output=True, text=True)
        for seed, how in sorted((int(seed), how) for seed, how in BROKEN_PROMISE.findall(ran.stdout)):
            if passes_unmutated(seed):
                return f"seed {seed}: {how}"
        first += count
    return None


def tell(story: str) -> str | None:
    """Returns how a scripted story fails. One that is not the simulator's begins with Cargo's options."""
    command = ["cargo", "test", *PROFILE, *story.split()] if story.startswith("-") else [*STORIES, story]
    ran = subprocess.run(command, cwd=SCRATCH, capture_output=True, text=True)
    if "running 1 test\n" not in ran.stdout:
        print(f"{ran.stderr}no single story is called {story}", file=sys.stderr)
        return None
    failure = re.search(r"stdout ----\s+(.*)", ran.stdout)
    return f"{story}: {failure[1]}" if failure else None


def main() -> int:
    files = sorted((HERE / "mutants").glob("*.toml"))
    mutants = tomllib.loads("".join(file.read_text() for file in files))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutants to try; all by default")
    parser.add_argument("--seeds", type=int, default=20_000, help="most seeds for each mutant")
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--part", default="1/1", metavar="I/N", help="for the Ith of N machines")
    parser.add_argument("--check", action="store_true", help="only see that each mutant applies")
    args = parser.parse_args()
    if unknown := set(args.names) - set(mutants):
        parser.error(f"no such mutant: {', '.join(sorted(unknown))}")
    part, parts = map(int, args.part.split("/"))
    names = (args.names or list(mutants))[part - 1 :: parts]
    stale = {name: why for name in names if (why := misfit(mutants[name]["edits"]))}
    for name, why in stale.items():
        print(f"{name:28} STALE: {why}", flush=True)
    if args.check:
        return 1 if stale else 0
    copy_source()
    shutil.copy(build() or sys.exit(1), UNMUTATED)
    # A story that fails anyway would seem to catch its mutant.
    told = subprocess.run(STORIES, cwd=SCRATCH, capture_output=True, text=True).stdout
    for failing in re.findall(r"^---- (\S+) stdout", told, re.MULTILINE):
        for name in (name for name in names if mutants[name].get("story", " ") in failing):
            stale[name] = failing
            print(f"{name:28} UNTRIED: {failing} fails without it", flush=True)
    survivors = len(stale)
    for name in (name for name in names if name not in stale):
        edits = mutants[name]["edits"]
        originals = {file: (SCRATCH / file).read_text() for file, _, _ in edits}
        apply(edits)
        story = mutants[name].get("story")
        caught = tell(story) if story else hunt(args.seeds, args.threads, *mutants[name].get("seeds", []))
        for file, text in originals.items():
            (SCRATCH / file).write_text(text)
        verdict = caught or "SURVIVED " + (story or f"{args.seeds} seeds")
        print(f"{name:28} {verdict}", flush=True)
        survivors += caught is None
    return 1 if survivors else 0


if __name__ == "__main__":
    sys.exit(main())

"""`play FOLDER` makes a record, as root and with `sealrun` on the PATH. `judge FOLDER...` checks records."""

import argparse
import gc
import os
import random
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from . import lies, notes
from .course import Course
from .judge import RULES, Judge
from .lab import Lab
from .machines import shell

NAMESPACES = ["unshare", "--net", "--ipc", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def play(args: argparse.Namespace) -> None:
    """In namespaces of its own, so that faults reach no other process, and nothing outlives it."""
    if os.getpid() != 1 or "IN_TEMPEST" not in os.environ:
        os.environ["IN_TEMPEST"] = "1"
        os.execvp("unshare", [*NAMESPACES, sys.executable, "-m", "outside.tempest", *sys.argv[1:]])
    if child := os.fork():
        while (ended := os.wait())[0] != child:
            pass
        sys.exit(os.waitstatus_to_exitcode(ended[1]))
    random.seed(args.seed)
    (top := args.folder.resolve()).mkdir(parents=True)
    shell("ip link set lo up; mount -t tmpfs tmpfs /dev/shm")
    for part in ("images", "files"):
        shell(f"mkdir {top}/{part}; mount -t tmpfs -o size=90% tmpfs {top}/{part}")
    shell("mount --make-rshared /")
    os.environ["TMPDIR"] = f"{top}/files"
    Course(Lab(top, args.hosts), args.rows).play(args.seconds, args.gap)
    os._exit(0)


def judge_one(folder: Path) -> tuple[Counter[str], Counter[str], Counter[str]]:
    """The checks and failures of each rule, and what the record holds."""
    gc.disable()  # It would take most of the time, and find nothing.
    events, reports = list(notes.read(folder)), (folder / "starts").read_text().splitlines()
    verdict = Judge(events, reports)
    failures = Counter({rule: len(violations) for rule, violations in verdict.violations.items()})
    lines = [f"{rule}: {each}" for rule, violations in verdict.violations.items() for each in violations[:3]]
    told, missed = lies.uncaught(verdict, events, reports)
    lines.append(f"{told - len(missed)} of {told} planted lies were caught {' '.join(missed)}")
    print("\n".join(f"{folder.name}: {line}" for line in lines), flush=True)
    return verdict.checks, failures + Counter(course=len(missed)), verdict.counts


def judge(folders: list[Path]) -> bool:
    with ProcessPoolExecutor(len(folders)) as pool:
        verdicts = list(pool.map(judge_one, folders))
    checks, failures, counts = (sum(each, Counter[str]()) for each in zip(*verdicts, strict=True))
    print(", ".join(f"{name} {count:,}" for name, count in sorted(counts.items())))
    for rule, promise in RULES.items():
        word = f"FAILED {failures[rule]}" if failures[rule] else "held" if checks[rule] else "NOT CHECKED"
        print(f"{word:12} {checks[rule]:9,}  {promise}")
    return not failures


def main() -> int:
    parser = argparse.ArgumentParser(prog="outside.tempest", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    sub = commands.add_parser("play")
    sub.add_argument("folder", type=Path, help="a new one")
    sub.add_argument("--seconds", type=float, default=180, help="of random faults")
    sub.add_argument("--gap", type=float, default=3, help="seconds between faults, in each of three series")
    sub.add_argument("--rows", type=int, default=200, help="of a usual sheet")
    sub.add_argument("--hosts", type=int, choices=[1, 3], default=1, help="of the coordinator and the pools")
    sub.add_argument("--seed", type=int)
    commands.add_parser("judge").add_argument("folders", type=Path, nargs="+")
    args = parser.parse_args()
    if args.command == "play":
        play(args)
    return not judge(args.folders)


if __name__ == "__main__":
    sys.exit(main())

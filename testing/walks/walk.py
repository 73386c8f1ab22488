#!/usr/bin/env python3
"""Seeded walks of the real command line. Run it from the project's root.

    walk.py --seeds 1..20 [--shrink SECONDS] [--without VERB,VERB]
    walk.py --replay target/walks/7.walk [--shrink SECONDS]

A walk that fails leaves its moves in SEED.walk, and its commands and their answers in SEED.log.
"""

import argparse
import shutil
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from subprocess import TimeoutExpired

sys.path.append("testing/regressions")

from ending import finish
from model import Breach
from moves import Move, draw
from rig import Rig
from walker import Walker
from world import World


@dataclass
class Failure:
    breach: Breach
    moves: list[Move]
    transcript: list[str]


def walk(moves: list[Move]) -> Failure | None:
    with Rig() as rig:
        walker, taken = Walker(World(rig)), []
        try:
            for move in moves:
                taken.append(move)
                walker.take(move)
            finish(walker)
        except (Breach, SystemExit, TimeoutExpired) as error:
            breach = error if isinstance(error, Breach) else Breach("0 a command failed", str(error))
            counter = [" ".join(it) for it in walker.world.counter()]
            return Failure(breach, taken, [*walker.world.transcript, "", str(breach), "", *counter])
        finally:
            for file in walker.world.mode_files():
                file.unlink()
            shutil.rmtree(rig.logs)
    return None


def shrink(failure: Failure, seconds: float) -> Failure:
    """Drops ever shorter stretches of moves, for as long as the same rule is broken."""
    end, size = time.monotonic() + seconds, len(failure.moves) // 2
    while size:
        at = len(failure.moves)
        while at > 0 and time.monotonic() < end:
            start = max(at - size, 0)
            shorter = walk(failure.moves[:start] + failure.moves[at:])
            if shorter and shorter.breach.rule == failure.breach.rule:
                failure = shorter
            at = min(start, len(failure.moves))
        size //= 2
    return failure


def chosen_walks(args: argparse.Namespace) -> dict[str, list[Move]]:
    if args.replay:
        return {args.replay.stem: [tuple(line.split()) for line in args.replay.read_text().splitlines()]}
    first, _, last = args.seeds.partition("..")
    seeds = range(int(first), int(last or first) + 1)
    return {str(seed): draw(seed, args.moves, args.without.split(",")) for seed in seeds}


def main() -> int:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--seeds", default="1..20", metavar="A..B", help="both ends are included")
    parser.add_argument("--replay", type=Path)
    parser.add_argument("--moves", type=int, default=30)
    parser.add_argument("--without", default="")
    parser.add_argument("--shrink", type=float, default=300, help="the time for each failure")
    parser.add_argument("--out", type=Path, default=Path("target/walks"))
    args, failures = parser.parse_args(), 0
    for name, moves in chosen_walks(args).items():
        began = time.monotonic()
        failure = walk(moves)
        print(
            f"{name}: {time.monotonic() - began:.0f} s: {failure.breach if failure else 'holds'}", flush=True
        )
        if failure:
            failure, failures = shrink(failure, args.shrink), failures + 1
            args.out.mkdir(parents=True, exist_ok=True)
            (args.out / f"{name}.walk").write_text("".join(f"{' '.join(it)}\n" for it in failure.moves))
            (args.out / f"{name}.log").write_text("".join(f"{it}\n" for it in failure.transcript))
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())

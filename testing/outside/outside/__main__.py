"""`local` runs everything here. The other commands are its parts, for separate machines."""

import argparse
import itertools
import random
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from . import checker, counter, local, record, scenes
from .load import Load
from .site import CommandFailed, Site


def main() -> int:
    args = _parser().parse_args()
    # Unwind, so that the daemons are stopped.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    match args.command:
        case "local":
            print(f"seed {args.seed}", file=sys.stderr)
            random.seed(args.seed)
            check = partial(local.run, rate=args.rate, rounds=args.rounds)
            names = args.scenes or scenes.USUAL
            play = partial(scenes.run, names=names, large_bytes=args.large_mib << 20)
            checks = [check, play] if args.all else [check if args.scenes is None else play]
            return max(_local(args.dir, each, args.keep) for each in checks)
        case "prepare":
            link = [f"--relay={url}" for url in args.relay] + ([f"--ca={args.ca}"] if args.ca else [])
            settings = "\n".join(args.setting)
            Site.prepare(args.site, link, args.users, args.workers, args.counter, settings, args.fleet)
        case "enrol":
            Site.load(args.site).enrol(args.worker, args.dir, args.owner_home)
        case "count":
            host, port = args.listen.rsplit(":", 1)
            counter.serve(host, int(port), args.log)
        case "offer":
            end = time.monotonic() + args.seconds
            _load(args).offer(args.rate, args.singles, args.largest_result, lambda: time.monotonic() < end)
        case "settle":
            _load(args).settle(args.threads)
        case "judge":
            starts = counter.read(record.lines(args.starts))
            events = itertools.chain(record.events(args.record), args.lost_disk, args.power_cut, args.failing)
            report = checker.check(Site.load(args.site), events, starts, args.never_crashed)
            print(report)
            return bool(report.violations)
    return 0


def _local(parent: Path, check: Callable[[Path], checker.Report], keep: bool) -> int:
    parent.mkdir(parents=True, exist_ok=True)
    folder = Path(tempfile.mkdtemp(prefix="outside-", dir=parent)).resolve()
    failed = True
    try:
        report = check(folder)
        (folder / "report").write_text(report.text(most=len(report.violations)))
        print(report)
        failed = bool(report.violations)
    except CommandFailed as error:
        (folder / "report").write_text(f"FAIL: {error}\n")
        print(f"FAIL: {error}")
    finally:
        if failed or keep:
            print(f"The report, record, logs and disks are in {folder}")
        else:
            shutil.rmtree(folder, ignore_errors=True)
    return failed


def _load(args: argparse.Namespace) -> Load:
    return Load(
        Site.load(args.site), args.user, args.homes, args.record, args.wait, getattr(args, "outcast", None)
    )


def _fault(event: str, text: str) -> record.Json:
    worker, at = text.split("@")
    return {"event": event, "of": worker, "at": float(at)}


def _failing(text: str) -> record.Json:
    began, ended = text.split("-")
    return {"event": "failing", "began": float(began), "at": float(ended)}


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="outside", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name: str, about: str, *paths: str) -> argparse.ArgumentParser:
        sub = commands.add_parser(name, help=about, description=about)
        for path in paths:
            sub.add_argument(f"--{path}", type=Path, required=True)
        return sub

    sub = command("local", "Run the whole check on this machine")
    sub.add_argument("--dir", type=Path, default=Path(tempfile.gettempdir()), help="where to keep its data")
    sub.add_argument("--rate", type=int, default=50, help="sheet rows a second")
    sub.add_argument("--rounds", type=int, default=1, help="how often to go through the faults")
    sub.add_argument("--seed", type=int, default=random.getrandbits(32), help="of its random choices")
    sub.add_argument("--keep", action="store_true", help="keep the data even if the check passes")
    about = "play these scenes instead, or all but the storms: " + ", ".join(scenes.SCENES)
    sub.add_argument("--scenes", nargs="*", choices=scenes.SCENES, metavar="SCENE", help=about)
    sub.add_argument("--all", action="store_true", help="play the scenes after the load")
    sub.add_argument("--large-mib", type=int, default=2048, help="the size of the scenes' large transfers")

    sub = command("prepare", "Make the users and workers, to be copied to each machine", "site")
    sub.add_argument("--relay", action="append", required=True, metavar="URL")
    sub.add_argument("--ca", metavar="FILE")
    sub.add_argument("--counter", required=True, metavar="HOST:PORT")
    sub.add_argument("--users", type=int, required=True)
    sub.add_argument("--workers", type=int, required=True)
    sub.add_argument("--fleet", nargs="*", default=[], metavar="WORKER", help="these need the relay to be up")
    sub.add_argument("--setting", action="append", default=[], help="a line for each worker.toml")

    command("enrol", "Let the users in to a running worker", "site", "dir", "owner-home").add_argument(
        "worker"
    )
    command("count", "Run the side-effect counter", "log").add_argument("--listen", required=True)

    offer = command("offer", "Send jobs at a steady rate", "site", "homes", "record")
    offer.add_argument("--seconds", type=float, required=True)
    offer.add_argument("--rate", type=int, required=True, help="sheet rows a second")
    offer.add_argument("--singles", type=int, default=4, help="other stories a second")
    offer.add_argument("--largest-result", type=int, default=6 << 20, metavar="BYTES")
    offer.add_argument("--outcast", metavar="USER", help="a further user, whom you revoke during the run")
    settle = command("settle", "After the faults, repeat every recorded job", "site", "homes", "record")
    settle.add_argument("--threads", type=int, default=32)
    for sub, wait in ((offer, 20), (settle, 60)):
        sub.add_argument("--user", nargs="+", required=True)
        sub.add_argument("--wait", type=int, default=wait, help="each command's --wait, in seconds")

    sub = command("judge", "Check records against the counter's log", "site", "starts")
    sub.add_argument("--record", type=Path, nargs="+", required=True)
    sub.add_argument("--never-crashed", nargs="*", default=[], metavar="WORKER")
    about = "the Unix times of each fault and its repair; no command may stall outside these"
    sub.add_argument("--failing", nargs="*", default=[], type=_failing, metavar="BEGAN-ENDED", help=about)
    for event, about in (("lost disk", "wipe or restore"), ("power cut", "loss of unsynced writes")):
        sub.add_argument(
            "--" + event.replace(" ", "-"),
            nargs="*",
            default=[],
            type=partial(_fault, event),
            metavar="WORKER@TIME",
            help=f"each {about}, with the Unix time when the worker went down",
        )
    return parser


if __name__ == "__main__":
    sys.exit(main())

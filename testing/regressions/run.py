#!/usr/bin/env python3
"""Runs the regression scripts side by side, each with namespaces and a file system of its own.

It needs root, and a release build or SEALRUN_BIN. A script fails while its bug is there. Those in
expected-failures.txt are open bugs, which may fail, but only for the reason that is given there.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

import index
from index import HERE, Cost, Script

ROOT = HERE.parents[1]
LIMIT_S = 600
SKIPPED = 77
MOUNTS = os.readlink("/proc/self/ns/mnt")
CORES = len(os.sched_getaffinity(0))
# When the caller's shell ends, Linux wakes every stopped process of its group (see exit(3)). So each
# script has a group of its own. The caller's signals miss that, so it is told to end with this program.
DETACHED = ["setpriv", "--pdeathsig", "KILL", "setsid"]
# The shell stays as the namespace's first process, to reap orphans. Whatever a script leaves ends with it.
ISOLATED = ["unshare", "--net", "--ipc", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
ISOLATED += ["sh", "-c", 'ip link set lo up; mount -t tmpfs tmpfs /dev/shm; "$@"; exit', "sh"]
# The limit ends only the script at first, so that its logs are still copied from its disk.
LIMITED = [str(ROOT / "testing/own-disk"), "timeout", "--foreground", "--signal=KILL", str(LIMIT_S)]


@dataclass(frozen=True)
class Result:
    name: str
    verdict: str
    cost: Cost
    said: str
    logs: str


def execute(script: Script, env: dict[str, str], scratch: str) -> tuple[int, str, Cost]:
    began = time.monotonic()
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen(
            [*DETACHED, *ISOLATED, *LIMITED, sys.executable, script.path],
            cwd=ROOT,
            env=env | {"TMPDIR": scratch, "SEALRUN_RUNTIME_DIR": "/dev/shm", "RUNNERS_MOUNTS": MOUNTS},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
        limit = threading.Timer(LIMIT_S + 30, process.kill)
        limit.daemon = True
        limit.start()
        _, status, usage = os.wait4(process.pid, 0)
        limit.cancel()
        process.returncode = os.waitstatus_to_exitcode(status)
        output.seek(0)
        said = output.read().strip()
    cost = Cost(time.monotonic() - began, usage.ru_utime + usage.ru_stime)
    if cost.seconds >= LIMIT_S:
        return 1, f"{said}\nFALLS SHORT: no answer in {LIMIT_S} s", cost
    return process.returncode, said, cost


def keep_evidence(script: Script, scratch: Path, said: str, folder: Path) -> str:
    """Saves the logs of its rigs, and returns the ends of the newest, as CI may keep only what is printed."""
    folder.mkdir(parents=True, exist_ok=True)
    kept = Path(tempfile.mkdtemp(prefix=script.name.replace("/", "-") + "-", dir=folder))
    (kept / "output").write_text(said + "\n")
    logs = [it for end in ("out", "err") for it in scratch.glob(f"*case-*/*.{end}") if it.is_file()]
    logs = sorted((it for it in logs if it.stat().st_size), key=lambda it: it.stat().st_mtime)
    for log in logs:
        shutil.copy(log, kept / f"{log.parent.name}-{log.name}")
    ends = [
        f"\n{log.name}: {line[:240]}"
        for log in [it for it in logs if it.suffix == ".err"][-6:]
        for line in log.read_text(errors="replace").splitlines()[-12:]
    ]
    return "".join(ends) + f"\nits logs are in {kept}"


def expected_failures() -> dict[str, str]:
    lines = (HERE / "expected-failures.txt").read_text().splitlines()
    return dict(line.split(": ", 1) for line in lines if line and not line.startswith("#"))


def fails_for(reason: str, said: str) -> bool:
    """Every case that fell short must give the reason."""
    return all(re.search(reason, case) for case in said.split("FALLS SHORT: ")[1:] or [said])


def judge(script: Script, env: dict[str, str], reason: str | None, evidence: Path) -> Result:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        os.chmod(scratch, 0o1777)  # Some scripts use a second account.
        code, said, cost = execute(script, env, scratch)
        if code == SKIPPED:
            verdict = "skipped"
        elif code == 0:
            verdict = "xpassed" if reason else "passed"
        else:
            verdict = "xfailed" if reason and fails_for(reason, said) else "failed"
        detail = "" if verdict == "passed" else ": " + said.split("\n")[-1][-200:]
        logs = keep_evidence(script, Path(scratch), said, evidence) if verdict == "failed" else ""
    sys.stdout.write(f"{verdict} {script.name} ({cost.seconds:.0f} s){detail}\n")
    sys.stdout.flush()
    return Result(script.name, verdict, cost, said, logs)


def run_queue(
    scripts: list[Script], run: Callable[[Script], Result], most: int, cores: float
) -> list[Result]:
    """Starts the longest first, as long as those that run need no more than these cores on average."""
    running: dict[Future[Result], float] = {}
    started = []
    with ThreadPoolExecutor(most) as pool:
        for script in sorted(scripts, key=lambda it: -it.cost.seconds):
            while running and (len(running) == most or sum(running.values()) + script.cost.cores > cores):
                for done in wait(running, return_when=FIRST_COMPLETED).done:
                    del running[done]
            started.append(pool.submit(run, script))
            running[started[-1]] = script.cost.cores
            # A set-up needs far more than a script's average, so they must not all come at once.
            time.sleep(2 / CORES)
    return [it.result() for it in started]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--control", action="store_true", help="leave each trigger out, so that all pass")
    add(
        "--results",
        choices=["trees", "blobs"],
        help="store every folder of output in this form, if it can be",
    )
    add("-j", type=int, default=3 * CORES, help="the most scripts at a time")
    add("--area", action="append", choices=index.AREAS, help="run only this area's scripts")
    add("--quickest", type=int, metavar="N", help="run only the N quickest")
    add("--timed", action=argparse.BooleanOptionalAction, help="run only, or none of, those that judge time")
    add("--repeat", type=int, default=1, metavar="N", help="run each N times, to find a race")
    add("--record", action="store_true", help="save what each script cost in costs.tsv")
    add("--evidence", type=Path, default=ROOT / "target/failed-scripts", help="where failures' logs go")
    add("words", nargs="*", help="run only the scripts whose names have one of these")
    return parser.parse_args()


def choose(scripts: list[Script], args: argparse.Namespace) -> list[Script]:
    chosen = [
        it
        for it in scripts
        if any(word in it.name for word in args.words or [""])
        and (not args.area or it.areas & set(args.area))
        and args.timed in (None, it.judges_time)
    ]
    return sorted(chosen, key=lambda it: it.cost.seconds)[: args.quickest] * int(args.repeat)


def main() -> int:
    args = parse_arguments()
    scripts = index.scripts()
    open_bugs = expected_failures()
    if unknown := open_bugs.keys() - {it.name for it in scripts}:
        sys.exit(f"expected-failures.txt names no script with {sorted(unknown)}")
    chosen = choose(scripts, args)
    if not chosen:
        sys.exit("no script matches")

    imports = [str(HERE), str(ROOT / "testing/outside"), *filter(None, [os.environ.get("PYTHONPATH")])]
    env = os.environ | {"PYTHONPATH": ":".join(imports), "PYTHONDONTWRITEBYTECODE": "1"}
    if args.control:
        env["CONTROL"] = "1"
        open_bugs.clear()
    if args.results:
        env["SEALRUN_TEST_RESULTS"] = args.results

    def run(script: Script) -> Result:
        return judge(script, env, open_bugs.get(script.name), args.evidence)

    results = run_queue([it for it in chosen if not it.judges_time], run, args.j, CORES * 2 / 3)
    results += run_queue(
        [it for it in chosen if it.judges_time], run, min(args.j, 3 * CORES // 2 + 1), CORES / 3
    )
    if args.record:
        index.save_costs({it.name: it.cost for it in results if it.verdict not in ("failed", "skipped")})
    # What matters most comes last, as CI may keep only the end.
    failures = [it for it in results if it.verdict == "failed"]
    for result in failures:
        print(f"\nThe logs of {result.name}:{result.logs}")
    for result in results:
        if result.verdict == "xpassed":
            print(f"{result.name} PASSED, although it is listed as open")
    for result in failures:
        print(f"\n{result.name} FAILED\n{result.said[-max(3000 // len(failures), 300) :]}")
    counts = Counter(it.verdict for it in results)
    print(f"open bugs: {counts['xfailed']} showed, {counts['xpassed']} did not")
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
    return 1 if counts["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Runs the regression scripts side by side, each in network, IPC, mount and PID namespaces of its own.

It needs root, and a release build or SEALRUN_BIN. A script fails while its bug is there. Those in
expected-failures.txt are open bugs, which may fail, but only for the reason that is given there.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
LIMIT_S = 600
SKIPPED = 77
# When the caller's shell ends, Linux wakes every stopped process of its group (see exit(3)). So each
# script has a group of its own. The caller's signals miss that, so it is told to end with this program.
DETACHED = ["setpriv", "--pdeathsig", "KILL", "setsid"]
# The shell stays as the namespace's first process, to reap orphans. Whatever a script leaves ends with it.
ISOLATED = ["unshare", "--net", "--ipc", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
ISOLATED += ["sh", "-c", 'ip link set lo up; mount -t tmpfs tmpfs /dev/shm; "$@"; exit', "sh"]


def name_of(script: Path) -> str:
    return f"{script.parent.name}/{script.stem}"


def execute(script: Path, env: dict[str, str]) -> tuple[int, str]:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        os.chmod(scratch, 0o1777)  # Some scripts use a second account.
        try:
            done = subprocess.run(
                [*DETACHED, *ISOLATED, sys.executable, script],
                cwd=ROOT,
                env=env | {"TMPDIR": scratch, "SEALRUN_RUNTIME_DIR": "/dev/shm"},
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                errors="replace",
                timeout=LIMIT_S,
            )
        except subprocess.TimeoutExpired:
            return 1, f"no answer in {LIMIT_S} s"
    return done.returncode, done.stdout.strip()


def expected_failures() -> dict[str, str]:
    lines = (HERE / "expected-failures.txt").read_text().splitlines()
    return dict(line.split(": ", 1) for line in lines if line and not line.startswith("#"))


def fails_for(reason: str, said: str) -> bool:
    """Every case that fell short must give the reason."""
    return all(re.search(reason, case) for case in said.split("FALLS SHORT: ")[1:] or [said])


def judge(script: Path, env: dict[str, str], reason: str | None) -> str:
    began = time.monotonic()
    code, said = execute(script, env)
    if code == SKIPPED:
        verdict = "skipped"
    elif code == 0:
        verdict = "xpassed" if reason else "passed"
    else:
        verdict = "xfailed" if reason and fails_for(reason, said) else "failed"
    detail = {"passed": "", "failed": "\n" + said[-3000:]}.get(verdict, ": " + said.split("\n")[-1][-200:])
    print(f"{verdict} {name_of(script)} ({time.monotonic() - began:.0f} s){detail}", flush=True)
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that all pass")
    parser.add_argument("-j", type=int, default=os.cpu_count(), help="scripts at a time")
    parser.add_argument("words", nargs="*", help="run only the scripts whose names have one of these")
    args = parser.parse_args()

    scripts = sorted(HERE.glob("*/*.py"))
    open_bugs = expected_failures()
    if unknown := open_bugs.keys() - set(map(name_of, scripts)):
        sys.exit(f"expected-failures.txt names no script with {sorted(unknown)}")
    chosen = [it for it in scripts if any(word in name_of(it) for word in args.words or [""])]
    if not chosen:
        sys.exit(f"no script matches {args.words}")

    imports = [str(HERE), str(ROOT / "testing/outside"), *filter(None, [os.environ.get("PYTHONPATH")])]
    env = os.environ | {"PYTHONPATH": ":".join(imports), "PYTHONDONTWRITEBYTECODE": "1"}
    if args.control:
        env["CONTROL"] = "1"
        open_bugs.clear()
    with ThreadPoolExecutor(args.j) as pool:
        verdicts = list(pool.map(lambda it: judge(it, env, open_bugs.get(name_of(it))), chosen))
    for script, verdict in zip(chosen, verdicts, strict=True):
        if news := {"failed": "FAILED", "xpassed": "PASSED, although it is listed as open"}.get(verdict):
            print(f"{name_of(script)} {news}")
    counts = Counter(verdicts)
    print(f"open bugs: {counts['xfailed']} showed, {counts['xpassed']} did not")
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
    return 1 if counts["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())

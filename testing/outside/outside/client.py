"""Runs a user's commands in one home folder, and records what they say."""

import hashlib
import json
import random
import shutil
import subprocess
import tempfile
import threading
import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from . import archive, shapes
from .daemon import until
from .record import ENDED, Intent, Json, Record
from .site import Site, environment

# How far past its own --wait a command may run before it counts as hung. Downloads may carry on.
GRACE_SECONDS = 120


@dataclass
class Client:
    """`final` marks what is seen after the last fault. `wait` is each command's --wait, in seconds.

    With `by_address` it adds no worker, and names one by its address.
    """

    site: Site
    record: Record
    user: str
    home: Path
    wait: int
    final: bool = False
    by_address: bool = False

    def __post_init__(self) -> None:
        self.site.make_home(self.user, self.home)
        self._added: set[str] = set()
        self._adding = {worker: threading.Lock() for worker in self.site.workers}

    def add(self, worker: str) -> bool:
        with self._adding[worker]:
            if worker not in self._added and self.call(["add", worker, self.site.workers[worker]])[0] == 0:
                self._added.add(worker)
            return worker in self._added

    def send(self, verb: str, intent: Intent, *options: str, kill_after: float | None = None) -> Json | None:
        """`run` or `submit`."""
        params = [f"{name}={value}" for name, value in {"tag": intent.tag, **intent.params}.items()]
        key = ["--key", intent.key] if intent.key else []
        if intent.source:
            if not self.add(intent.source.split("/")[2]):
                return None
            params.append(f"input={intent.source}")
        with tempfile.TemporaryDirectory(dir=self.home.parent) as scratch:
            if intent.input_sha256:
                (Path(scratch) / "reads").write_bytes(input_of(intent.tag))
                params.append(f"input={scratch}/reads")
            return self._job(intent, [verb, intent.worker, intent.task, *params, *key, *options], kill_after)

    def ask(self, verb: str, intent: Intent, *options: str, kill_after: float | None = None) -> Json | None:
        """`wait`, `fetch` or `cancel`, by key."""
        worker = self.site.workers[intent.worker] if self.by_address else intent.worker
        return self._job(intent, [verb, f"{worker}/{intent.key}", *options], kill_after)

    def batch(self, sheet: Path, intents: list[Intent], kill_after: float | None = None) -> set[str]:
        """Returns the tags of the rows that were shown to have ended."""
        if not all([self.add(worker) for worker in {intent.worker for intent in intents}]):
            return set()
        _, rows = self.call(["batch", str(sheet), f"--wait={self.wait}s"], kill_after)
        jobs = {intents[row["row"] - 1].tag: row for row in rows if row.get("job")}
        for tag, job in jobs.items():
            self.record.saw(tag, job, final=self.final)
        return {tag for tag, job in jobs.items() if job["state"] in ENDED}

    def accept(self, intent: Intent) -> None:
        """Submits until there is a receipt."""
        until("a receipt", lambda: bool((self.send("submit", intent) or {}).get("receipt_digest")))

    def leave(self, intent: Intent) -> bool:
        """Returns whether the mirrors have the request. Otherwise the worker may have it."""
        job = self.send("submit", intent, "--leave") or {}
        if is_left := (job.get("code"), job.get("state")) == (0, "pending"):
            self.record.add("left as", tag=intent.tag, job=job["job"])
        return is_left

    def finish(self, intent: Intent, verb: str = "run") -> Json:
        """Repeats `run` or `cancel` until the job has ended."""
        job: Json = {}

        def is_over() -> bool:
            job.update((self.send if verb == "run" else self.ask)(verb, intent) or {})
            return job.get("state") in ENDED

        until(f"the outcome of {intent.tag}", is_over)
        return job

    def note_open_jobs(self) -> None:
        """Records the receipts that this home holds, which `batch` does not print until the end."""
        code, listings = self.call(["jobs", "--open"])
        for listing in listings if code == 0 else []:
            for job in listing:
                if job["receipt_digest"] and (tag := job["params"].get("tag")) and job["key"] in (tag, None):
                    self.record.saw(tag, job)

    def prove(self, intent: Intent, job: str) -> bool:
        proofs = [proof for proof in self.call(["proof", job])[1] if "error" not in proof]
        for proof in proofs:
            self.record.add("proof", tag=intent.tag, proof=proof)
        return bool(proofs)

    def fetch(self, intent: Intent, kill_after: float | None = None, submit: bool = False) -> bool:
        """Downloads a result, if asked with a kill part-way, and records a fingerprint of the folder.

        With `submit` it uses `run --out`, which starts to fetch before the outcome is signed.
        Returns whether the folder and its proof both came.
        """
        if intent.due:
            self.collect(intent, kill_after)
            return False
        get = partial(self.send, "run") if submit else partial(self.ask, "fetch")
        out = Path(tempfile.mkdtemp(dir=self.home.parent))
        if kill_after is not None:
            get(intent, f"--out={out}", kill_after=kill_after)
            if (out / "data").exists():
                digest = hashlib.sha256((out / "data").read_bytes()).hexdigest()
                self.record.add("left", tag=intent.tag, sha256=digest)
        began = time.time()
        job = get(intent, f"--out={out}")
        span = [began, time.time()]
        proven = False
        if job and job["state"] in ENDED and job["code"] != 1:
            files = {path.name: path.read_bytes() for path in out.iterdir() if path.is_file()}
            stdout, stderr = files.pop("stdout", b""), files.pop("stderr", b"")
            self.record.add(
                "files",
                tag=intent.tag,
                job=job["job"],
                final=self.final,
                span=span,
                fingerprint=archive.fingerprint(archive.build(stdout, stderr, files)),
                as_tree=archive.tree_fingerprint(stdout, stderr, files),
                stdout=stdout.decode(errors="replace"),
                sha256=hashlib.sha256(files.get("data", b"")).hexdigest(),
                litter=job["state"] == "succeeded" and any(out.glob(".sealrun-partial-*")),
            )
            proven = self.prove(intent, job["job"])
        shutil.rmtree(out)
        return proven

    def collect(self, intent: Intent, kill_after: float | None = None) -> None:
        """Runs a `produce` task, if asked with a kill part-way, and records each file that arrives."""
        with tempfile.TemporaryDirectory(dir=self.home.parent) as out:
            if kill_after is not None:
                self.send("run", intent, f"--out={out}", kill_after=kill_after)
            job = self.send("run", intent, f"--out={out}")
            if job and job["state"] in ENDED and job["code"] != 1:
                files = shapes.listing(Path(out))
                # What a killed command left in hidden folders is judged by another rule.
                files = {
                    n: d for n, d in files.items() if not n.startswith(("stdout", "stderr", ".sealrun-"))
                }
                told = {name: job[name] for name in ("state", "exit_code", "note")}
                self.record.add("saved", tag=intent.tag, final=self.final, listing=files, **told)

    def read(self, args: list[str]) -> str:
        """What a command shows a person on standard output."""
        return self._run(args)[1].decode(errors="replace")

    def _job(self, intent: Intent, args: list[str], kill_after: float | None) -> Json | None:
        if not (self.by_address or self.add(intent.worker)):
            return None
        code, jobs = self.call([*args, f"--wait={self.wait}s"], kill_after)
        jobs = [job for job in jobs if "state" in job]
        for job in jobs:
            self.record.saw(intent.tag, job, verb=args[0], code=code, final=self.final)
        return {**jobs[0], "code": code} if jobs else None

    def call(self, args: list[str], kill_after: float | None = None) -> tuple[int | None, list[Any]]:
        """The exit code, or None if it was killed here, and the whole lines of JSON that it printed."""
        code, out = self._run([*args, "--json"], kill_after)
        printed = [json.loads(line) for line in out.split(b"\n")[:-1]]
        if code and not printed:
            self.record.add("mute", args=args, code=code)
        return code, printed

    def _run(self, args: list[str], kill_after: float | None = None) -> tuple[int | None, bytes]:
        began = time.monotonic()
        pipe = subprocess.PIPE
        command = ["sealrun", *args]
        with subprocess.Popen(command, env=environment(self.home), stdout=pipe, stderr=pipe) as process:
            try:
                out, err = process.communicate(timeout=kill_after or self.wait + GRACE_SECONDS)
                code: int | None = process.returncode
            except subprocess.TimeoutExpired:
                process.kill()
                (out, err), code = process.communicate(), None
        self.record.add(
            "command",
            args=args,
            home=self.home.name,
            final=self.final,
            code=code,
            hung=code is None and kill_after is None,
            seconds=round(time.monotonic() - began, 2),
            stderr=err[-600:].decode(errors="replace") if code else "",
        )
        return code, out


def input_of(tag: str) -> bytes:
    """An input file that any process can make again: too large to travel inside a request."""
    rng = random.Random(tag)
    return rng.randbytes(rng.randrange(100 << 10, 5 << 20))

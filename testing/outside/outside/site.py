"""The parties under test: their identities, addresses and settings, made once and copied to each machine."""

import json
import os
import shutil
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from . import shapes

OWNER = "owner"
TASK = Path(__file__).resolve().parent.parent / "task"
GRANTED = ["effect", "with-input", "needs-key", "single", "produce", "reagent", "capped", "timed"]
CAP_BYTES = 1 << 20


@dataclass(frozen=True)
class Site:
    folder: Path
    link: list[str]
    users: dict[str, str]
    workers: dict[str, str]
    fleet: list[str] = field(default_factory=list)  # The workers that are in one, which the owner runs.

    @staticmethod
    def load(folder: Path) -> "Site":
        return Site(folder, **json.loads((folder / "site.json").read_text()))

    @staticmethod
    def prepare(
        folder: Path,
        link: list[str],
        users: int,
        workers: int,
        counter: str,
        settings: str,
        fleet: Sequence[str] = (),
    ) -> "Site":
        """`link` holds the relay options for `init`, and `settings` the top of each worker.toml.

        With a `fleet`, the relay must be up.
        """
        site, owner = Site(folder, link, {}, {}, list(fleet)), folder / "users" / OWNER
        for user in [OWNER, *(f"u{n}" for n in range(users))]:
            site.users[user] = sealrun("init", *link, home=folder / "users" / user)
        if fleet:
            sealrun("fleet", "init", "core", home=owner)
        for worker in (f"w{n}" for n in range(workers)):
            place = folder / "workers" / worker
            if worker in fleet:
                authority = [option for option in link if option.startswith("--ca=")]
                options = ["--fleet", sealrun("fleet", "enrol", worker, home=owner), *authority]
            else:
                options = [*link, "--owner", site.users[OWNER]]
            site.workers[worker] = sealrun("worker", "init", "--dir", place, *options)
            with (place / "worker.toml").open("a") as config:
                config.write(f"\n{settings}\n{tasks(counter)}")
        if fleet:
            sealrun("fleet", "people", home=owner)  # The founder confirms the coordinator.
        (folder / "site.json").write_text(
            json.dumps({"link": link, "users": site.users, "workers": site.workers, "fleet": site.fleet})
        )
        return site

    def make_home(self, user: str, home: Path) -> Path:
        """Sets up "another machine": a home folder with nothing but the user's identity."""
        home.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not (home / "identity").exists():
            with open(shutil.copy(self.folder / "users" / user / "identity", home), "rb") as copy:
                os.fsync(copy.fileno())  # Or a power cut would take it, through no fault of the client.
        sealrun("init", *self.link, home=home)
        return home

    def enrol(self, worker: str, place: Path, owner_home: Path) -> None:
        """Introduces the owner to a running worker, and lets every user run the granted tasks."""
        sealrun("add", worker, self.workers[worker], home=self.make_home(OWNER, owner_home))
        tasks = [f"--task={task}" for task in GRANTED]
        for user, address in self.users.items():
            if user != OWNER:
                sealrun("worker", "allow", "--dir", place, user, address, *tasks)


class CommandFailed(Exception):
    """A step of the set-up, or of a repair, did not work."""


def sealrun(*args: str | Path, home: Path | None = None, timeout: float = 120) -> str:
    """Runs a command that must succeed, and returns its output."""
    try:
        done = subprocess.run(
            ["sealrun", *args], env=environment(home), capture_output=True, text=True, timeout=timeout
        )
    except subprocess.TimeoutExpired as error:
        raise CommandFailed(str(error)) from error
    if done.returncode:
        raise CommandFailed(f"sealrun {' '.join(map(str, args))}: exit {done.returncode}: {done.stderr}")
    return done.stdout.strip()


def succeeds(*args: str | Path, home: Path | None = None) -> bool:
    try:
        sealrun(*args, home=home)
    except CommandFailed:
        return False
    return True


def environment(home: Path | None) -> dict[str, str]:
    return {"PATH": os.environ["PATH"], "SEALRUN_HOME": str(home or "/nonexistent")}


def tasks(counter: str) -> str:
    command = [str(TASK), counter.replace(":", "/"), "{tag}", "{seconds}", "{bytes}", "{exit}"]

    def task(name: str, extra: str = "", *arguments: str) -> str:
        return f"""
[tasks.{name}]
command = {json.dumps([*command, *arguments])}
params.tag = {{ type = "string" }}
params.seconds = {{ type = "int", min = 0, max = 60, default = 0 }}
params.bytes = {{ type = "int", min = 0, default = 0 }}
params.exit = {{ type = "int", min = 0, max = 3, default = 0 }}
params.gate = {{ type = "string", optional = true }}
env.GATE = "{{gate}}"
{extra}
"""

    with_input = task("with-input", 'params.input = { type = "file" }', "{input}")
    shaped = f"""params.shape = {{ type = "choice", choices = {json.dumps(shapes.SHAPES)} }}
env.SHAPE = "{{shape}}"
outputs = ["{shapes.DECLARED}"]
"""
    return "".join(
        [
            task("effect"),
            task("needs-key", "require_key = true"),
            task("single", "require_key = true\nslots = 1"),
            task("not-granted"),
            with_input,
            task("produce", shaped),
            task("reagent", shaped + "require_key = true"),
            task("timed", shaped + 'timeout = "2s"'),
            task("capped", shaped + f'max_output = "{CAP_BYTES >> 20}MiB"'),
        ]
    )

"""The real programs: a pool of two one-slot members, a lone worker, Alice's two homes and her colleague's."""

import json
import random
import shutil
import time
from pathlib import Path
from typing import Any, NamedTuple

from moves import FILE, MEMBERS, WORKERS
from pools import await_members, enrol, found_with_a_hub, invite
from rig import Line, Rig, until

Job = dict[str, Any]

TASK = """#!/bin/sh
# usage: task LAB TASK PERSON.PLACE.LABEL VARIANT [INPUT]
run=$(cat /proc/sys/kernel/random/uuid) mode="$1/mode.${3##*.}"
echo "start $2 $3 $run" >> "$1/counter"
echo "$run" > "$SEALRUN_OUT/run"
while [ -e "$mode.hold" ]; do sleep 0.2; done
end=pass
[ -e "$mode.fail" ] && end=fail
[ -e "$mode.once" ] && ! grep -q "^fail $2 $3 " "$1/counter" && end=fail
echo "$end $2 $3 $run" >> "$1/counter"
echo "$run"
[ $end = pass ]
"""


class Entry(NamedTuple):
    """A line of the counter. Its event is `start`, `pass`, `fail` or `mark`."""

    event: str
    task: str
    name: str
    run: str


class World:
    def __init__(self, rig: Rig) -> None:
        self.rig = rig
        self.paused: set[str] = set()
        self.members = set(MEMBERS)
        self.transcript: list[str] = []
        self.laptops_line = Line(rig)
        self.kill_after_s: float | None = None
        rig.task.write_text(TASK)
        (rig.dir / FILE).write_bytes(random.Random(0).randbytes(200_000))
        owner = rig.add_user()
        found_with_a_hub(rig)
        self.address = rig.cli(
            "worker", "init", "--dir", "w", *rig.relay_flags(None), "--owner", owner
        ).stdout.strip()
        for member in MEMBERS:
            enrol(rig, member, member)
        for worker in WORKERS:
            config = rig.dir / worker / "worker.toml"
            config.write_text(f"slots = {2 if worker == 'w' else 1}\n{config.read_text()}{self.tasks()}")
            self.start(worker)
        for member in MEMBERS:
            self.meet("alice", member)
        rig.cli("fleet", "pool", "cpu", *MEMBERS, "--wait", "60s")
        await_members(rig, *MEMBERS)
        self.add_homes()

    def tasks(self) -> str:
        def task(name: str, more: str = "", *inputs: str) -> str:
            command = [str(self.rig.task), str(self.rig.lab), name, "{tag}", "{variant}", *inputs]
            return (
                f"\n[tasks.{name}]\ncommand = {json.dumps(command)}\n{more}\n"
                'params.tag = { type = "string" }\nparams.variant = { type = "int", default = 0 }\n'
            )

        take = task("take", 'params.input = { type = "file" }', "{input}")
        return task("make") + take + task("reagent", "require_key = true")

    def add_homes(self) -> None:
        rig = self.rig
        self.grant()
        invite(rig, "bob", "--group", "students")
        rig.cli("worker", "allow", "--dir", "w", "bob", rig.cli("address", user="bob").stdout.strip())
        self.add_places("alice")
        self.add_places("bob")
        self.set_up_laptop()

    def set_up_laptop(self) -> None:
        """As the guide says, with only Alice's identity and fleets."""
        alice, laptop = self.rig.dir / "alice", self.rig.dir / "laptop"
        shutil.rmtree(laptop, ignore_errors=True)
        laptop.mkdir(mode=0o700)
        shutil.copy2(alice / "identity", laptop)
        shutil.copytree(alice / "fleets", laptop / "fleets")
        self.rig.add_user("laptop", self.laptops_line.urls)
        self.add_places("laptop")

    def add_places(self, home: str) -> None:
        self.rig.cli("add", "w", self.address, user=home)
        for place in (*WORKERS, "cpu"):
            self.meet(home, place)

    def grant(self) -> None:
        self.rig.cli("fleet", "allow", "students", *(f"--worker={it}" for it in MEMBERS), ok=False)

    def meet(self, home: str, place: str) -> None:
        def has_tasks() -> bool:
            return "make" in self.rig.cli("tasks", place, user=home, ok=False).stdout

        until(has_tasks, f"{home} to see the tasks of {place}", 60)

    def is_on(self, place: str) -> bool:
        return place == "cpu" or place in self.rig.processes

    def reaches(self, home: str, place: str) -> bool:
        return self.is_on(place) and not (home == "laptop" and self.laptops_line.is_cut)

    def status(self, worker: str) -> Job:
        return self.rig.job("worker", "status", "--dir", worker)

    def start(self, worker: str) -> None:
        if not self.is_on(worker):
            self.rig.start_worker(worker)
            until(lambda: "leading" in str(self.status(worker)), f"{worker} to lead", 60)

    def stop(self, worker: str) -> None:
        if worker in self.rig.processes:
            self.rig.processes[worker].terminate()
            self.rig.processes[worker].wait(60)
            del self.rig.processes[worker]

    def set_mode(self, label: str, mode: str) -> None:
        """With `once`, each name fails until it has failed once."""
        (self.rig.lab / f"mode.{label}.{mode}").touch()
        for other in {"pass", "once", "fail", "hold"} - {mode}:
            (self.rig.lab / f"mode.{label}.{other}").unlink(missing_ok=True)

    def mode_files(self) -> list[Path]:
        return list(self.rig.lab.glob("mode.*"))

    def counter(self) -> list[Entry]:
        return [Entry(*line.split()) for line in self.rig.counter.read_text().split("\n")[:-1]]

    def settle(self) -> None:
        """Makes a walk more likely to repeat. No demand rests on it."""
        seen = None
        while seen != (seen := self.counter()):
            time.sleep(0.2)

    def ask(self, home: str, *args: str) -> tuple[int, list[Job]]:
        if self.kill_after_s:
            self.rig.spawn("killed", *args, user=home)
            time.sleep(self.kill_after_s)
            self.rig.kill("killed")
            return -9, []
        done = self.rig.cli(*args, "--json", user=home, ok=False)
        answers = [json.loads(line) for line in done.stdout.splitlines()]
        jobs = [job for it in answers for job in (it if isinstance(it, list) else [it])]
        self.transcript.append(f"  {home}$ sealrun {' '.join(args)}  # exits with {done.returncode}")
        self.transcript += [f"      {summary(job)}" for job in jobs if args[0] != "events"]
        self.transcript += [f"      ! {line[:240]}" for line in done.stderr.splitlines()[-4:]]
        return done.returncode, jobs


def summary(job: Job) -> str:
    fields = ("row", "worker", "key", "state", "started", "key_scope", "note", "waiting", "error")
    ids = (f"{it}={job[it][:6]}" for it in ("job", "replaces", "replaced_by") if job.get(it))
    return " ".join([*ids, *(f"{it}={job[it]}" for it in fields if job.get(it) is not None)])[:400]

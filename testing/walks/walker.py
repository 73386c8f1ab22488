"""Turns each move into commands, and tells the model what was asked for and answered."""

from concurrent.futures import ThreadPoolExecutor
from threading import Lock

from model import Model, demand
from moves import FILE, NONE, PERSON, WORKERS, Move
from rig import copy_live
from world import Job, World

# Only a limit on the waiting: the model takes an open job for an answer.
WAIT = ("--wait", "1s")
IDLE_LIMIT = "15s"


def name_of(home: str, job: str) -> str:
    return f"{PERSON[home]}.{job.replace('/', '.')}"


class Walker:
    """Each `do_…` method is a verb. Whatever goes to a worker that is off is left for it."""

    def __init__(self, world: World) -> None:
        self.world, self.rig, self.model = world, world.rig, Model(world)
        self.written: list[Move] = []
        self.left_out: set[str] = set()
        self.probes = 0
        self.writing = Lock()

    @property
    def rows(self) -> list[Move]:
        return [row for row in self.written if row[2] not in self.left_out]

    def take(self, move: Move) -> None:
        self.world.transcript.append(" ".join(move))
        self.do(*move)
        self.world.settle()
        self.model.check()

    def do(self, verb: str, *words: str) -> None:
        getattr(self, f"do_{verb.replace('-', '_')}")(*words)

    def leave(self, *places: str) -> tuple[str, ...]:
        return () if all(map(self.world.is_on, places)) else ("--leave",)

    def do_submit(self, home: str, place: str, task: str, key: str, variant: str, *flags: str) -> None:
        name = name_of(home, f"{place}/{key}")
        self.model.ask_once(home, [name])
        params = (f"tag={name}", f"variant={variant}", "--key", key)
        for job in self.world.ask(home, "submit", place, task, *params, *flags, *self.leave(place), *WAIT)[1]:
            self.model.hear(home, name, job)

    def do_replace(self, home: str, place: str, task: str, key: str, variant: str) -> None:
        self.model.ask_anew([name_of(home, f"{place}/{key}")])
        self.do_submit(home, place, task, key, variant, "--replace")

    def do_status(self, home: str, job: str) -> Job:
        (answer,) = self.world.ask(home, "status", job)[1]
        self.model.hear(home, name_of(home, job), answer)
        return answer

    def do_cancel(self, home: str, scope: str, *jobs: str) -> None:
        leave = self.leave(*(it.split("/")[0] for it in jobs))
        queued = ("--queued",) * (scope == "queued")
        for job in self.world.ask(home, "cancel", *jobs, *queued, *leave, *WAIT)[1]:
            if (named := f"{job.get('worker')}/{job.get('key')}") in jobs:
                self.model.hear(home, name_of(home, named), job)
                if self.world.reaches(home, job["worker"]):
                    self.model.withdraw(name_of(home, named), job)

    do_cancel_set = do_cancel

    def do_row(self, *row: str) -> None:
        if row[3] in (NONE, FILE) or any(f"{it[0]}/{it[2]}" == row[3] for it in self.written):
            self.written.append(row)

    def do_edit(self, label: str) -> None:
        """Takes a row out of the sheet, or puts it back."""
        self.left_out ^= {label}

    def row_names(self, home: str) -> list[str]:
        return [name_of(home, f"{place}/{label}") for place, _, label, _ in self.rows]

    def run_sheet(self, home: str, *flags: str) -> dict[str, Job]:
        """Answers a question about earlier runs with `--resume`, as a careful person would."""
        if not self.rows:
            return {}
        names, lines = self.row_names(home), ["worker,task,key,tag,input"]
        for name, (place, task, label, source) in zip(names, self.rows, strict=True):
            key, url = (
                label * (label[0] != "R"),
                {NONE: "", FILE: FILE}.get(source, f"sealrun://{source}/run"),
            )
            lines.append(f"{place},{task},{key},{name},{url}")
        sheet = "-".join([PERSON[home], *(row[2] for row in self.rows)]) + ".csv"
        with self.writing:
            if not (self.rig.dir / sheet).exists():
                self.rig.sheet(lines, sheet)
        command = ("batch", sheet, *flags)
        command += self.leave(*(row[0] for row in self.rows))
        jobs = self.world.ask(home, *command)[1]
        if "--again" not in flags and any("--resume" in str(job.get("error")) for job in jobs):
            jobs = self.world.ask(home, *command, "--resume")[1]
        answers = {names[job["row"] - 2]: job for job in jobs if "row" in job}
        for name, job in answers.items():
            # K63: a home's own record of a row may be older than another machine's retry.
            self.model.hear(home, name, job if "--cancel" in flags else job | {"key_scope": None})
        return answers

    def do_batch(self, home: str, *flags: str) -> None:
        self.model.ask_once(home, self.row_names(home))
        self.run_sheet(home, *flags, *WAIT)

    def do_retry(self, home: str, flag: str = "--retry-failed") -> None:
        self.model.ask_anew(self.row_names(home))
        self.do_batch(home, flag)

    def do_again(self, home: str) -> None:
        """In a sheet with only keys, the option would allow a reagent's second run."""
        if keyless := [name for name in self.row_names(home) if ".R" in name]:
            self.model.ask_again(keyless)
            self.do_batch(home, "--again")

    def do_batch_replace(self, home: str) -> None:
        self.do_retry(home, "--replace")

    def do_batch_cancel(self, home: str, scope: str) -> None:
        for name, job in self.run_sheet(
            home, "--cancel", *("--queued",) * (scope == "queued"), *WAIT
        ).items():
            if self.world.reaches(home, name.split(".")[1]):
                self.model.withdraw(name, job)

    def do_race(self, *words: str) -> None:
        """Takes two verbs, each with its home."""
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.do, words[::2], words[1::2]))

    def do_killed(self, verb: str, home: str, after_ms: str) -> None:
        self.model.asked_unseen.update(self.row_names(home))
        self.world.kill_after_s = int(after_ms) / 1000
        self.do(verb, home)
        self.world.kill_after_s = None

    def do_resend(self, home: str) -> None:
        self.world.ask(home, "resume", *WAIT)

    def do_offline(self) -> None:
        self.world.laptops_line.is_cut = True

    def do_online(self) -> None:
        self.world.laptops_line.is_cut = False

    def do_sync(self) -> None:
        for way in (("alice/", "laptop/"), ("laptop/", "alice/")):
            copy_live("rsync", "-au", "--exclude=relays.json", "--exclude=events", *way, cwd=self.rig.dir)

    def do_forget(self) -> None:
        if all(self.world.reaches("laptop", it) for it in WORKERS):
            self.world.set_up_laptop()

    def do_mode(self, label: str, mode: str) -> None:
        self.world.set_mode(label, mode)

    def do_rename(self, home: str) -> None:
        """There and back, since a sheet's sources count as they are written."""
        if self.world.reaches(home, "w"):
            for old, new in (("w", "renamed"), ("renamed", "w")):
                self.rig.cli("add", new, self.world.address, user=home)
                self.rig.cli("remove", old, user=home, ok=False)

    def do_pause(self, worker: str) -> None:
        if self.world.is_on(worker):
            self.rig.cli("worker", "pause", "--dir", worker)
            self.world.paused.add(worker)

    def do_resume(self, worker: str) -> None:
        if self.world.is_on(worker) and worker in self.world.paused:
            self.rig.cli("worker", "resume", "--dir", worker)
            self.world.paused.remove(worker)

    def do_stop(self, worker: str) -> None:
        self.world.stop(worker)

    def do_start(self, worker: str) -> None:
        self.world.start(worker)

    def do_revoke(self) -> None:
        self.model.may_fail_unstarted = True
        self.rig.cli("fleet", "disallow", "students", ok=False)

    def do_grant(self) -> None:
        self.world.grant()

    def do_members(self, *members: str) -> None:
        self.rig.cli("fleet", "pool", "cpu", *members)
        self.world.members = set(members)

    def do_mark(self) -> None:
        """Makes w's `make` a reagent's task."""
        config, header = self.rig.dir / "w/worker.toml", "[tasks.make]\n"
        if self.world.is_on("w") and (marked := f"{header}require_key = true\n") not in config.read_text():
            self.model.may_fail_unstarted = True
            config.write_text(config.read_text().replace(header, marked))
            self.rig.cli("worker", "reload", "--dir", "w", "--force")
            with self.rig.counter.open("a") as counter:
                counter.write("mark - - -\n")

    def do_probe(self) -> None:
        """With no task held, a new job must run if any member may run it."""
        world = self.world
        is_held = any(it.suffix == ".hold" for it in world.mode_files())
        if not is_held and any(map(world.is_on, world.members - world.paused)):
            self.probes += 1
            name = name_of("alice", f"cpu/P{self.probes}")
            self.model.ask_once("alice", [name])
            code, jobs = world.ask("alice", "run", "cpu", "make", f"tag={name}", "--wait", IDLE_LIMIT)
            demand(code == 0, "3 a job waits beside an idle member", str(jobs[0].get("waiting")))

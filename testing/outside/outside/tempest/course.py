"""A tempest's course: one node down, random faults, and then questions from homes that know nothing."""

import random
import shutil
import signal
import sys
import threading
import time
import traceback
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from . import notes
from .faults import Faults
from .lab import PEOPLE, POOLS, WORKERS, Home, Lab, until
from .notes import OVER, Json
from .stories import Service, Stories
from .work import sum_of, sums_in

PATIENCE_SECONDS = 120
SAMPLE = 200


class Course:
    def __init__(self, lab: Lab, rows: int) -> None:
        self.lab, self.notes, self.stories = lab, lab.notes, Stories(lab, rows)
        self.service, self.faults = Service(self.stories), Faults(lab, self.stories.is_over)
        self.notes.add("lab", groups={worker.group: name for name, worker in lab.workers.items()})
        threading.Thread(target=self.faults.attend, daemon=True).start()

    def play(self, seconds: float, gap: float) -> None:
        for part in (self.one_node_down, partial(self.rough_times, seconds, gap), self.settle):
            self._attempt(part)
        self._attempt(self.rebuild_workers)
        self._attempt(self.mirrors_alone)
        self._attempt(self.only_copies)
        self._enter("end")

    def one_node_down(self) -> None:
        """It has lost power and is silent. Each story must still come to its end."""
        lab, node = self.lab, random.choice(self.lab.nodes)
        self.notes.expect(
            "down", "a new cluster gets its all-clear", until(lab.is_repaired, PATIENCE_SECONDS)
        )
        self._enter("one node down")
        with node.busy:
            lab.network.cut(node, wholly=True)
            node.cut_power()
            self.notes.add("fault", what="down", of=node.name)
            (alarm := threading.Timer(PATIENCE_SECONDS, self.stories.is_over.set)).start()
            stories = [*self.stories.all(), self.service.post]
            with ThreadPoolExecutor(len(stories) + 1) as pool:
                restart = pool.submit(self.faults.strike, self.faults.kill, lab.workers["w5"])
                for story, ended in zip(stories, pool.map(lambda s: s("ada"), stories), strict=True):
                    self.notes.expect("down", "a story ends while a node is down", ended, story.__name__)
                restart.result()
            self._silent_member()
            alarm.cancel()
            self.stories.is_over.clear()
            lab.network.heal(node)
            node.start()

    def rough_times(self, seconds: float, gap: float) -> None:
        self._enter("rough times")
        stories, faults, self.lab.is_rough = self.stories, self.faults, True

        def repeat(story: Callable[[str], bool]) -> None:
            while not stories.is_over.wait(random.random() / 2):
                if not faults.is_repairing.is_set():
                    self._attempt(partial(story, random.choices(PEOPLE, [6, 3, 1])[0]))

        more = [stories.sweep] * 3 + [stories.reagent] * 3 + [stories.tree, stories.retry, stories.all()[-1]]
        parts = [
            partial(repeat, each) for each in [*stories.all(), *more, self.service.post, self.service.follow]
        ]
        harms: list[Callable[[], None]] = [faults.at_trees, partial(faults.at_disks, 15)]
        harms += [partial(faults.at_random, gap)] * 3
        with ThreadPoolExecutor(64) as pool:
            for part in harms + list(parts):
                pool.submit(self._attempt, part)
            time.sleep(seconds)
            stories.is_over.set()
            self.lab.is_rough = False

    def settle(self) -> None:
        self._enter("settling")
        homes = [home for homes in self.lab.homes.values() for home in homes]
        self._await_calm()
        with ThreadPoolExecutor(len(homes)) as pool:
            list(pool.map(lambda home: self.lab.call(home, "resume", "--wait=60s"), homes))
        self._await_calm()
        self._enter("repeats")
        self._repeat(self._new_homes())
        self._await_calm()
        for _ in range(3):
            self.service.follow(follows=False)
        for job in self.lab.call(self.service.home, "jobs", "--all")[1]:
            if job.get("receipt_digest"):
                self.notes.add("owed", job=job["job"])

    def rebuild_workers(self) -> None:
        """Every worker loses its disk, and new homes then ask for every job again."""
        lab = self.lab
        self._enter("rebuilding")
        hosts = [[name] for name in lab.hosts]
        for names in [[name for name in WORKERS if name not in lab.hosts], *hosts]:
            self._await_calm()
            with ThreadPoolExecutor(len(names)) as pool:
                list(pool.map(lambda name: self.faults.strike(self.faults.wipe, lab.workers[name]), names))
        self._await_calm()
        self._enter("rebuilt")
        homes = self._new_homes()
        with ThreadPoolExecutor() as pool:
            list(pool.map(self._list, homes.values()))
        self._repeat(homes, share=0.2)
        self._fetch(homes)

    def mirrors_alone(self) -> None:
        homes = self._new_homes()
        self._await_calm()
        time.sleep(12)  # For the third mirror's copies.
        self._enter("mirrors alone")
        # Three hosts are their pools' mirrors, so two of them stay on.
        machines = [each for name, each in self.lab.workers.items() if name not in self.lab.hosts[1:]]
        machines.append(random.choice(self.lab.nodes))
        for machine in machines:
            machine.busy.acquire()
            machine.cut_power()
        self._fetch(homes)
        for machine in machines:
            machine.start()
            machine.busy.release()

    def only_copies(self) -> None:
        """Workers go down while a tree's folder has holes, and every mirror then loses its large results.

        Each byte is still on the worker's disk, so it must be delivered, or be kept for the owner.
        """
        lab, stories, home = self.lab, self.stories, self.lab.homes["ada"][0]
        self._await_calm()
        self._enter("only copies")

        def strike(name: str) -> Json:
            worker = lab.workers[name]
            job = stories.intend("tree", "ada", name, "tree", lines=random.randint(70, 110), seconds="4")
            said, end = stories.send(home, "submit", job), time.monotonic() + 60
            worker.busy.acquire()
            while not worker.has_holes() and time.monotonic() < end:
                time.sleep(0.002)
            time.sleep(random.random() / 20)
            random.choice([worker.halt, worker.cut_power])()
            return {**said, "has holes": worker.has_holes()}

        def look(job: Json) -> None:
            worker, out = lab.workers[job["worker"]], stories.scratch()
            (end,) = (line for line in lab.counter.read_text().splitlines() if f"END {job['job']}" in line)
            due, seen = end.split()[-1].split(",")[0], list[object]()

            def is_whole() -> bool:
                code, said = lab.call(home, "fetch", job["job"], "--wait=10s", f"--out={out}")
                kept = lab.call(lab.admin, "worker", "kept", f"--dir={worker.folder}")[1]
                kept = [row for row in kept if job["job"] in row.get("path", "")]
                folders = [out] if code == 0 else [Path(row["path"], "out") for row in kept]
                seen[:] = said[-1:], kept
                return any(sum_of(sums_in(folder)) == due for folder in folders)

            self.notes.expect("holes", "its output is whole", until(is_whole, 60), seen)
            self.notes.add("only copy", seen=seen)
            self.notes.answer(lab.call(home, "status", job["job"])[1][-1] | {"lost": None}, via="status")

        with ThreadPoolExecutor() as pool:
            jobs = list(pool.map(strike, ["w2", "w3", "w4", "w5"]))
            for node in lab.nodes:
                with node.busy:
                    node.end()
                    shutil.rmtree(node.folder / "mirror" / "blobs")
                    node.start()
            for job in jobs:
                self.notes.add("holes" if job["has holes"] else "no holes", of=job["worker"])
                lab.workers[job["worker"]].start()
                lab.workers[job["worker"]].busy.release()
            list(pool.map(look, jobs))

    def _silent_member(self) -> None:
        """A sheet is abandoned and retried while a member is frozen. That member then wakes."""
        stories, member, home = self.stories, self.lab.workers["w3"], self.lab.homes["bob"][0]
        jobs = [stories.intend("retry", "bob", "cpu", "quick", seconds="4") for _ in range(12)]
        sheet = stories.write(jobs)
        stories.batch(home, sheet, jobs, "--wait=3s")
        with member.busy:
            member.signal_all(signal.SIGSTOP)
            rows = stories.abandon(home, sheet, jobs, "--wait=60s")
            self.notes.expect("abandon", "an abandoned sheet ends without its silent member", rows)
            self.notes.add("retry", tags=[job["params"]["tag"] for job in jobs], commands=1)
            rows = stories.batch(home, sheet, jobs, "--retry-failed", "--wait=90s")
            states = [row["state"] for row in rows]
            self.notes.expect("abandon", "its retry succeeds elsewhere", set(states) == {"succeeded"}, states)
            member.signal_all(signal.SIGCONT)

    def _await_calm(self) -> None:
        lab = self.lab

        def is_calm() -> bool:
            states = [lab.status(worker) for worker in lab.workers.values()]
            is_idle = all(it and not (it["queued"] or it["running"] or it["storing"]) for it in states)
            return is_idle and lab.is_repaired()

        is_so = self.faults.await_repairs(lambda: is_calm() and is_calm(), PATIENCE_SECONDS)
        self.notes.expect("heals", "after the faults, queues drain and copies are made good", is_so)
        if not is_so:
            self.notes.add("stuck", states={each.name: lab.status(each) for each in lab.daemons})

    def _new_homes(self) -> dict[str, Home]:
        return {user: self.lab.new_home(homes[0], self.lab.desk) for user, homes in self.lab.homes.items()}

    def _repeat(self, homes: dict[str, Home], share: float = 1) -> None:
        """The same commands again, which must start nothing that has run."""
        stories, jobs = self.stories, self.stories.singles
        sheets = random.sample(stories.sheets, int(share * len(stories.sheets)))
        singles = [job for job in random.sample(jobs, min(len(jobs), SAMPLE)) if job["task"] != "tree"]
        with ThreadPoolExecutor(12) as pool:
            list(pool.map(lambda it: stories.batch(homes[it[0]], it[1], it[2], "--wait=60s"), sheets))
            list(pool.map(lambda job: stories.send(homes[job["user"]], "run", job), singles))

    def _accepted(self, user: str) -> dict[str, Json]:
        """The last answer about each of that user's jobs."""
        jobs, tags, deleted = {}, set(), set()
        for event in notes.read(self.lab.top):
            if event["event"] == "intent" and event["user"] == user:
                tags.add(event["params"]["tag"])
            elif event["event"] == "answer" and event.get("receipt_digest") and event["tag"] in tags:
                jobs[event["job"]] = event
            elif event["event"] == "deletion":
                deleted.add(event["job"])
        return {job: event for job, event in jobs.items() if job not in deleted}

    def _list(self, home: Home) -> None:
        self.lab.call(home, "repair")
        for job in self.lab.call(home, "jobs", "--all")[1]:
            if job.get("job"):
                self.notes.answer(job, via="jobs")

    def _fetch(self, homes: dict[str, Home]) -> None:
        """Every large result that was kept, and a sample of the others."""
        keyed: dict[str, list[tuple[Home, Json]]] = defaultdict(list)
        for user, home in homes.items():
            for job in self._accepted(user).values():
                if job.get("key") and job["state"] == OVER[0] and job["worker"] in [*WORKERS, *POOLS]:
                    keyed["large" if job.get("result_bytes", 0) > 1 << 24 else "small"].append((home, job))
        end = time.monotonic() + PATIENCE_SECONDS / 2

        def fetch(home: Home, job: Json) -> None:
            if time.monotonic() < end:
                out, name = self.stories.scratch(), f"{job['worker']}/{job['key']}"
                said = self.stories.ask(home, "fetch", name, "--wait=40s", out=out)
                is_there = said.get("saved") and said["job"] == job["job"]
                self.notes.expect(
                    "kept", "a new home collects a result after the losses", is_there, (name, said)
                )
                shutil.rmtree(out, ignore_errors=True)

        sample = keyed["large"] + random.sample(keyed["small"], min(len(keyed["small"]), 2 * SAMPLE))
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda pair: fetch(*pair), sample))

    def _attempt(self, part: Callable[[], object]) -> None:
        """Whatever stops a part fails the check, and the record is still judged."""
        try:
            part()
        except Exception:
            self.notes.expect("course", "each part comes to its end", False, traceback.format_exc()[-1400:])

    def _enter(self, phase: str) -> None:
        print(time.strftime("%X"), phase, file=sys.stderr, flush=True)
        self.notes.add("phase", name=phase)

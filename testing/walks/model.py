"""What was asked for and what was said, judged against the tasks' own counter.

A name is `PERSON.PLACE.LABEL`, and stands for the chain of jobs of one key or row.
"""

from collections import Counter
from collections.abc import Iterable

from world import Entry, Job, World

OVER = {"succeeded", "failed", "cancelled", "interrupted"}


class Breach(Exception):
    """`rule` begins with the number of the demand. Shrinking keeps it the same."""

    def __init__(self, rule: str, detail: str) -> None:
        super().__init__(f"{rule}: {detail}")
        self.rule = rule


def demand(holds: object, rule: str, detail: str) -> None:
    if not holds:
        raise Breach(rule, detail)


class Model:
    def __init__(self, world: World) -> None:
        self.world = world
        self.asked: Counter[str] = Counter()
        self.asked_again: Counter[str] = Counter()
        # Requests for these may wait in a home, where no other machine can see them.
        self.asked_unseen: set[str] = set()
        # For each name that may run no more: its entries until then, and the rule that says so.
        self.closed: dict[str, tuple[int, str]] = {}
        # A cancel can end a job after its task has passed.
        self.cut_runs: set[str] = set()
        self.may_fail_unstarted = False

    def entries(self, name: str, *events: str) -> list[Entry]:
        return [it for it in self.world.counter() if it.name == name and (it.event in events or not events)]

    def ask_once(self, home: str, names: Iterable[str]) -> None:
        for name in names:
            if not self.world.reaches(home, "cpu"):
                self.asked_unseen.add(name)
            self.asked[name] = max(self.asked[name], 1)

    def ask_anew(self, names: Iterable[str]) -> None:
        """One more start. Another may be under way, and fail before the command looks."""
        for name in names:
            self.asked[name] = min(self.asked[name] + 1, len(self.entries(name, "start")) + 2)
            self.closed.pop(name, None)

    def ask_again(self, names: Iterable[str]) -> None:
        """One more start, whatever becomes of the others."""
        for name in names:
            self.asked_again[name] += 1
            self.closed.pop(name, None)

    def close(self, name: str, rule: str) -> None:
        # Otherwise the name may have several open jobs, and an answer is about one.
        if not self.asked_again[name] and name not in self.asked_unseen:
            self.closed.setdefault(name, (len(self.entries(name)), rule))

    def withdraw(self, name: str, job: Job) -> None:
        if job.get("state") in OVER:
            self.close(name, "2 run after a confirmed cancel")

    def hear(self, home: str, name: str, job: Job) -> None:
        """Judges one answer about the newest job of `name`."""
        state, (person, place, label) = job.get("state"), name.split(".")
        if job.get("params") and not str(job["params"].get("tag", name)).startswith(person):
            return
        demand(state not in ("interrupted", "unknown"), f"4 {state} without a crash", name)
        if state == "succeeded":
            runs = [it.run for it in self.entries(name, "pass")]
            said = (job.get("stdout") or "").strip()
            demand(runs and said in ("", *runs), "5 success of no run", name)
        elif state == "cancelled" and job["started"]:
            self.cut_runs.update(it.run for it in self.entries(name, "start")[-1:])
        elif state == "failed" and job["started"]:
            demand(self.entries(name, "fail"), "4 failure of a sound run", name)
        elif state == "failed":
            is_excused = job.get("task") == "take" or self.may_fail_unstarted or job.get("claimed_by")
            demand(is_excused, "4 failure without a cause", f"{name}: {job.get('note')}")
        # While a worker is off, other homes do not see a replacement.
        if says_never_will(job) and self.world.reaches(home, place):
            used = [it for it in self.reagent_starts() if it.name.endswith(f".{place}.{label}")]
            demand(not used, "2 'never will' of a used reagent", name)
            self.close(name, "2 start after 'never will'")

    def reagent_starts(self) -> list[Entry]:
        """Those of `reagent`, and of w's `make` with a key since that was marked."""
        starts, is_marked = [], False
        for it in self.world.counter():
            is_marked |= it.event == "mark"
            is_marked_task = is_marked and it.task == "make" and ".w.K" in it.name
            if it.event == "start" and (it.task == "reagent" or is_marked_task):
                starts.append(it)
        return starts

    def check(self) -> None:
        starts = Counter(it.name for it in self.world.counter() if it.event == "start")
        for name, count in starts.items():
            entries, again = self.entries(name), self.asked_again[name]
            passes = [it for it in entries if it.event == "pass" and it.run not in self.cut_runs]
            demand(len(passes) <= 1 + again, "1 second success", name)
            demand(count <= self.asked[name] + again, "1 more starts than were asked for", f"{name}: {count}")
            limit, rule = self.closed.get(name, (len(entries), ""))
            demand(len(entries) <= limit, rule, name)
        for key, count in Counter(it.name.split(".")[2] for it in self.reagent_starts()).items():
            demand(count == 1, "1 reagent used twice", key)


def says_never_will(job: Job) -> bool:
    is_unstarted = job.get("state") in OVER and job["started"] is False and job.get("key_scope") == "worker"
    return is_unstarted and not job.get("replaced_by") and not job.get("other_worker")

"""Checks a tempest's record against the starts that its tasks reported. It runs nothing."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cache

from .lab import POOLS
from .notes import OVER, Json
from .work import sha, sum_of, text

RULES = {
    "once": "P1: a job starts at most once, and so does a row, a call or a key",
    "reagent": "P1: a reagent's key starts once in its fleet",
    "unstarted": "P1: a job that is said not to have started never does",
    "ends": "P2: every job that is accepted or started ends",
    "true": "P2: an outcome's state and exit code are its task's",
    "interrupted": "P2: only a crash or --abandon interrupts a job",
    "ahead": "A crash interrupts at most 1,024 jobs that had not begun",
    "same": "P3: every answer about a job has the same receipt, outcome and files",
    "asked": "P5: an answer is about the work that was asked for",
    "bytes": "P5: a small result has its one start's logs and files",
    "trees": "P5: a result that leaves early arrives as its task left it",
    "kept": "P6: no result is lost with a worker's disk, or with all workers and a node off",
    "holes": "A tree's folder that has holes loses no byte, even if the mirrors do",
    "heals": "P6: the cluster mends itself after the faults",
    "down": "Work goes on while one node is down",
    "pools": "A pool's outcome names the member that ran it",
    "inputs": "A job reads the input that it was given, cached or another job's",
    "functions": "A function's value is its own call's, and no call sees another's state",
    "retry": "--retry-failed makes one job for each failure, and none for a success",
    "abandon": "--abandon goes on without a silent member",
    "sheets": "A command exits with 0 only if its jobs succeeded",
    "turns": "Calls that share a client see what earlier calls saved",
    "service": "events miss no end and never go back, and serve's 200 means a receipt",
    "course": "The check itself came to its end, and no command hung",
}
MOST_AHEAD = 1024 + 4  # And those in the slots.
ID_DIGITS = 40  # On a pool's member, a job has an ID that shares only these with the one that its user knows.
RANKS = {"pending": 0, "accepted": 1, "running": 2}


@dataclass
class Start:
    job: str
    tag: str
    nonce: str
    at: float
    group: str


class Judge:
    def __init__(self, events: Iterable[Json], reports: Iterable[str]) -> None:
        self.checks, self.counts = Counter[str](), Counter[str]()
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.events: dict[str, list[Json]] = defaultdict(list)
        for event in events:
            if "job" in event:
                event["job"] = event["job"][:ID_DIGITS]
            self.events[event["event"]].append(event)
        self.starts: dict[str, list[Start]] = defaultdict(list)
        self.ends: dict[str, list[str]] = {}
        for words in map(str.split, reports):
            words[1] = words[1][:ID_DIGITS]
            if words[0] == "START":
                self.starts[words[1]].append(Start(words[1], words[2], words[3], float(words[4]), words[5]))
            else:
                self.ends[words[1]] = words[2:]
        self.starts = dict(self.starts)
        self.intents = {event["params"]["tag"]: event for event in self.events["intent"]}
        self.answers: dict[str, list[Json]] = defaultdict(list)
        for answer in self.events["answer"]:
            self.answers[answer["job"]].append(answer)
        self.outcomes = {a["job"]: a for a in reversed(self.events["answer"]) if a.get("outcome_digest")}
        self.by_tag: dict[str, list[Start]] = defaultdict(list)
        for start in sorted((s for each in self.starts.values() for s in each), key=lambda s: s.at):
            self.by_tag[start.tag].append(start)
        for step in (self._starts, self._jobs, self._interruptions, self._events, self._expectations):
            step()
        self._count()

    def check(self, rule: str, holds: object, *seen: object) -> None:
        self.checks[rule] += 1
        if not holds:
            self.violations[rule].append(" ".join(map(str, seen))[:1800])

    def _starts(self) -> None:
        retries, keys = Counter[str](), defaultdict[tuple[str, str], list[Start]](list)
        for event in self.events["retry"]:
            retries.update(dict.fromkeys(event["tags"], event["commands"]))
        for job, starts in self.starts.items():
            self.check("once", len(starts) == 1, starts)
            self.check("ends", job in self.outcomes, "no outcome:", starts, self.answers.get(job, [])[-1:])
        for tag, starts in self.by_tag.items():
            intent = self.intents[tag]
            if intent["task"] in ("reagent", "assay"):
                keys["reagent", intent["key"]] += starts
            elif retries[tag]:
                states = [self.outcomes.get(start.job, {}).get("state") for start in starts[:-1]]
                is_due = len(states) <= retries[tag] and all(state in OVER[1:] for state in states)
                self.check("retry", is_due, starts, states)
            else:
                keys["once", intent["key"] or tag] += starts
        for (rule, _), starts in keys.items():
            self.check(rule, len(starts) == 1, starts)

    def _jobs(self) -> None:
        deleted = {event["job"] for event in self.events["deletion"]}
        for job, answers in self.answers.items():
            if any(answer.get("receipt_digest") for answer in answers):
                self.check("ends", job in self.outcomes, "no outcome:", answers[-1])
            ended = [answer for answer in answers if answer.get("outcome_digest")]
            for name in ("receipt_digest", "outcome_digest", "state", "started", "saved", "part"):
                among = answers if name == "receipt_digest" else ended
                if len(values := [answer[name] for answer in among if name in answer]) > 1:
                    self.check("same", len(set(values)) == 1, job, name, set(values))
            for answer in answers:
                is_gone = (answer.get("expired") or answer.get("deleted")) and job not in deleted
                is_gone = is_gone or answer.get("lost") or answer["state"] == "unknown"
                self.check("kept", not is_gone and not answer.get("contradiction"), answer)
                if answer["state"] == "refused" or (
                    answer["state"] in OVER and answer.get("started") is False
                ):
                    self.check("unstarted", job not in self.starts, answer)
                if "asked" in answer and answer.get("receipt_digest") and answer["state"] != "conflict":
                    self.check("asked", answer["tag"] in (None, answer["asked"]), answer)
                if answer.get("code") == 0 and answer["via"] in ("run", "fetch"):
                    self.check("sheets", answer["state"] == "succeeded", answer)
            for answer in ended:
                self._outcome(answer)

    def _outcome(self, answer: Json) -> None:
        start, end = self.starts.get(answer["job"], [None])[0], self.ends.get(answer["job"])
        if answer["state"] == "failed":
            is_sourced = self.intents.get(answer["tag"], {}).get("story") == "step" and not start
            self.check(
                "true", is_sourced or (end and int(end[0]) == answer.get("exit_code") != 0), answer, end
            )
        if answer["state"] != "succeeded":
            return
        self.check("true", start and end and end[0] == "0", answer, start, end)
        if not (start and end):
            return
        intent = self.intents[start.tag]
        params = intent["params"]
        self.check(
            "asked", answer["tag"] in (None, start.tag) and answer.get("key") in (None, intent["key"]), answer
        )
        place = self.events["lab"][0]["groups"][start.group]
        if intent["worker"] in POOLS and answer["via"] != "jobs":
            self.check("pools", answer.get("ran_on") == place, answer, place)
        if "stdout" in answer:
            first, _, rest = answer["stdout"].partition("\n")
            self.check("bytes", first == f"{start.tag} {start.nonce}", answer, start)
            if given := intent["input"]:
                if given in self.intents:
                    given = _sum(self.by_tag[given][0].nonce, 1, self.intents[given]["params"]["lines"])
                self.check("inputs", rest[:64] == given, answer, given)
        if intent["task"] == "tree":
            for name, due in zip(("saved", "part"), end[1].split(","), strict=True):
                if name in answer:
                    self.check("trees", answer[name] == due, answer, due)
            return
        if "saved" in answer:
            sums = {f"f{n}": _sum(start.nonce, n, params["lines"]) for n in range(1, params["files"] + 1)}
            self.check("bytes", answer["saved"] == sum_of(sums), answer, params)
        if "stderr" in answer:
            due = "" if params["files"] else _sum(start.nonce, 0, params["lines"])[:24]
            self.check("bytes", answer["stderr"] == due, answer, params)
        if "value" in answer:
            value = [[answer["asked"]], start.nonce, _sum(start.nonce, 9, params["lines"])]
            self.check("functions", answer["value"] == value, answer, value)

    def _interruptions(self) -> None:
        abandoned = {tag for event in self.events["abandon"] for tag in event["tags"]}
        crashes = [(e["of"], e["at"]) for e in self.events["crash"]]
        groups, ahead = self.events["lab"][0]["groups"], defaultdict(list)
        for job, answer in self.outcomes.items():
            tag = next((each["tag"] for each in self.answers[job] if each["tag"]), None)
            start = self.starts.get(job, [None])[0]
            if (
                answer["state"] != "interrupted"
                or not (tag := start.tag if start else tag)
                or tag in abandoned
            ):
                continue
            intent = self.intents[tag]
            places = [groups[start.group]] if start else POOLS.get(intent["worker"], [intent["worker"]])
            # A crash is noted just before it happens, and a shim may start a job after its worker has gone.
            since = (start.at if start else intent["at"]) - 3
            causes = [crash for crash in crashes if crash[0] in places and since <= crash[1] <= answer["at"]]
            self.check("interrupted", causes, answer, start)
            if causes and not start:
                ahead[intent["worker"], tuple(causes)].append(job)
            if causes and start and intent["task"] in ("function", "assay"):
                self.counts["functions that a crash cut short"] += 1
        for (_, shared), jobs in ahead.items():
            self.check("ahead", len(jobs) <= MOST_AHEAD * len(shared), shared, len(jobs))

    def _events(self) -> None:
        told: dict[str, str] = {}
        for event in self.events["told"]:
            last = told.get(event["job"])
            is_forward = last is None or RANKS.get(last, 3) <= RANKS.get(event["state"], 3)
            self.check("service", is_forward and (last not in OVER or last == event["state"]), last, event)
            told[event["job"]] = event["state"]
        for job in (event["job"] for event in self.events["owed"]):
            due = self.outcomes.get(job, {}).get("state")
            self.check("service", due and told.get(job) == due, job, "ended", due, "but was", told.get(job))

    def _expectations(self) -> None:
        for event in self.events["expect"]:
            self.check(event["rule"], event["holds"], event["what"], event["seen"])
        for event in self.events["hung"]:
            self.check("course", False, event)
        for event in self.events["exit"]:
            self.check("heals", False, "a daemon stopped by itself:", event)
        self.check("course", any(event["name"] == "end" for event in self.events["phase"]), "it has no end")

    def _count(self) -> None:
        counts = self.counts
        counts["starts"] = sum(map(len, self.starts.values()))
        counts["answers"], counts["commands"] = len(self.events["answer"]), len(self.events["command"])
        counts["commands killed"], counts["faults amid holes"] = (
            len(self.events["killed"]),
            len(self.events["holes"]),
        )
        counts["early deliveries seen"] = len(
            {a["job"] for a in self.events["answer"] if a.get("delivered_bytes")}
        )
        counts.update(f"ended {answer['state']}" for answer in self.outcomes.values())
        counts.update(f"fault {event['what']}" for event in self.events["fault"])
        counts.update(f"starts of {self.intents[s[0].tag]['task']}" for s in self.starts.values())


@cache
def _sum(nonce: str, file: int, lines: int) -> str:
    return sha(text(nonce, file, lines))

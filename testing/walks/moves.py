"""A walk is a list of moves, each a line of words. Any part of one is a walk too, so it can shrink."""

import random
from collections.abc import Callable, Collection

Move = tuple[str, ...]

PERSON = {"alice": "alice", "laptop": "alice", "bob": "bob"}
MEMBERS = ("ws0", "ws1")
WORKERS = ("w", *MEMBERS)
KEYS = ("K0", "K1", "K2", "K3")
NONE, FILE = "-", "file"

EVERYDAY = {"mode": 5, "pause": 2, "resume": 2, "stop": 3, "start": 4}
KEYED = {"submit": 8, "replace": 7, "status": 2, "cancel": 6, "cancel-set": 3, "rename": 1, "mark": 0.5}
SHEET = {"row": 3, "batch": 8, "retry": 7, "batch-replace": 3, "batch-cancel": 4, "again": 2}
SHEET |= {"edit": 4, "race": 3, "killed": 3}
POOL = {"revoke": 1, "grant": 1, "members": 1.5, "probe": 1.5}
LAPTOP = {"offline": 2, "online": 3, "resend": 2, "sync": 2, "forget": 1}
# The verbs' weights. Each seed keeps to one theme, since moves that are spread over all seldom meet.
THEMES = (KEYED, SHEET, SHEET | POOL, KEYED | LAPTOP, SHEET | LAPTOP, KEYED | SHEET | POOL | LAPTOP)


class Dice:
    """Draws each verb's words. A walk keeps to a few jobs' names, so that its moves collide."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.pick = self.random.choice
        keys = KEYS[: self.pick((1, 2, 2, 4))]
        self.jobs = [self.new_job(key) for key in (*keys, self.pick(keys))]
        self.rows: list[Move] = []

    def new_job(self, key: str) -> tuple[str, str, str]:
        task = self.pick(("make", "make", "reagent"))
        return self.pick(("w", "w", "cpu") if task == "make" else ("w", *WORKERS)), task, key

    def home(self) -> str:
        return self.pick(("alice", "alice", "alice", "laptop", "laptop", "laptop", "bob"))

    def name(self) -> str:
        place, _, key = self.pick(self.jobs)
        return f"{place}/{key}"

    def row(self) -> Move:
        """Gives a worker, task, label and source. A label is a key, or `R…` for a row without one.

        The source is none, a file that is large enough to be sent in turn, or an earlier row.
        """
        sources = [f"{place}/{label}" for place, _, label, _ in self.rows if label[0] != "R"]
        place, number = self.pick(("w", "cpu")), len(self.rows)
        unused = [job for job in self.jobs if all(job[2] != row[2] for row in self.rows)]
        kinds = [(place, "make", f"R{number}", NONE)]
        kinds += [(place, "take", f"{self.pick('RS')}{number}", FILE)]
        if unused:
            kinds += [(*self.pick(unused), NONE)] * 2
        if sources:
            kinds += [(place, "take", f"{kind}{number}", self.pick(sources)) for kind in "RS"]
        self.rows.append(self.pick(kinds))
        return self.rows[-1]

    def label(self) -> str:
        return self.pick([row[2] for row in self.rows] + [job[2] for job in self.jobs])

    def move(self, verb: str) -> Move:
        pick, scope, runs = self.pick, ("all", "all", "queued"), ("batch", "retry", "batch-replace")
        words: dict[str, Callable[[], Move]] = {
            "submit": lambda: (self.home(), *pick(self.jobs), pick("0001")),
            "replace": lambda: (self.home(), *pick(self.jobs), pick("001")),
            "status": lambda: (self.home(), self.name()),
            "cancel": lambda: (self.home(), pick(scope), self.name()),
            "cancel-set": lambda: (self.home(), pick(scope), self.name(), self.name()),
            "row": self.row,
            "edit": lambda: (pick(self.rows)[2],),
            "race": lambda: (pick(runs), self.home(), pick(runs), self.home()),
            "killed": lambda: (pick((*runs, "again")), self.home(), str(self.random.randrange(20, 300))),
            "batch-cancel": lambda: (self.home(), pick(scope)),
            "mode": lambda: (self.label(), pick(("pass", "once", "fail", "hold"))),
            "members": lambda: pick((MEMBERS, MEMBERS[:1], MEMBERS[1:])),
        }
        for each in ("batch", "retry", "batch-replace", "again", "rename", "resend"):
            words[each] = lambda: (self.home(),)
        for each in ("pause", "resume", "stop", "start"):
            words[each] = lambda: (pick(("w", *WORKERS)),)
        return (verb, *words.get(verb, tuple)())


def draw(seed: int, count: int, without: Collection[str] = ()) -> list[Move]:
    """A sheet and some trouble come first. Each seed leaves out a random fifth of its theme's verbs."""
    dice, theme = Dice(seed), EVERYDAY | THEMES[seed % len(THEMES)]
    moves = [dice.move("row") for _ in range(3) if "row" in theme]
    moves += [("mode", dice.label(), mode) for mode in ("fail", "once", "once", "hold")]
    moves += [("pause", worker) for worker in WORKERS if dice.random.random() < 0.4]
    verbs = [verb for verb in theme if dice.random.random() < 0.8 and verb not in without]
    return moves + [dice.move(it) for it in dice.random.choices(verbs, [theme[it] for it in verbs], k=count)]

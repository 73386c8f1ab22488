"""Offers work at a steady rate, and afterwards asks about every job again."""

import itertools
import random
import secrets
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .client import Client
from .contest import contest, press
from .daemon import until
from .probes import Capture, Probes
from .reagents import Claim
from .record import ENDED, Intent, Kind, Record, events, intent_of
from .site import CommandFailed, Site
from .stories import Stories

LAPTOP_SECONDS = 15
OUTCAST_SECONDS = 4  # Between its visits to one worker.
MOST_OPEN_STORIES = 400


@dataclass
class Load:
    """`homes` may be on a disk that loses power. `folder`, which holds the record, must not be.

    `outcast` is a further user, whom workers will revoke while the load runs.
    """

    site: Site
    users: list[str]
    homes: Path
    folder: Path
    wait: int
    outcast: str | None = None

    def __post_init__(self) -> None:
        self.record = Record(self.folder)
        self.sheets = self.folder / "sheets"
        self.sheets.mkdir(exist_ok=True)
        self.probes = Probes(self.site, self.record, self.wait)

    def offer(self, rate: int, singles: int, largest_result: int, going: Callable[[], bool]) -> None:
        """Each second, starts sheets with `rate` rows in all, `singles` other stories, and the probes."""
        desks = [self.client(user, user) for user in self.users]
        turns, began = itertools.count(), time.monotonic()
        running: list[Future[object]] = []
        workers = list(self.site.workers)
        visits = itertools.cycle(workers)
        with ThreadPoolExecutor(MOST_OPEN_STORIES) as pool:
            for second in itertools.takewhile(lambda _: going(), itertools.count()):
                if second % LAPTOP_SECONDS == 0:
                    people = [Stories(d, self.client(d.user), self.sheets, largest_result) for d in desks]
                    running.append(pool.submit(random.choice(people).downloads, going))
                due: list[Callable[[], object]] = [partial(p.sheet, -(-rate // len(people))) for p in people]
                for turn in itertools.islice(turns, singles):
                    choices = random.choice(people).singles()
                    due.append(choices[turn % len(choices)])
                homes = [home for p in people for home in (p.desk, p.laptop)]
                due.append(partial(contest, homes, plain=second == 0, workers=[random.choice(workers)]))
                if fleet := [worker for worker in workers if worker in self.site.fleet]:
                    due.append(partial(contest, homes, plain=second % 2 == 0, workers=fleet))
                due += [random.choice(people).left, random.choice(people).pipeline]
                due.append(random.choice(desks).note_open_jobs)
                due.append(partial(self.probes.forge, random.choice(self.users), random.choice(workers)))
                due.append(self.probes.replay_one)
                if self.outcast:
                    for worker in itertools.islice(visits, -(-len(workers) // OUTCAST_SECONDS)):
                        due.append(partial(self.probes.use_old_grant, self.outcast, worker))
                random.shuffle(due)
                for place, story in enumerate(due):
                    time.sleep(max(0, began + second + place / len(due) - time.monotonic()))
                    running.append(pool.submit(story))
        for future in running:
            future.result()

    def settle(self, threads: int) -> None:
        """Repeats every intent in the record. One with a key is repeated from a home that never saw it."""
        self.probes.wait = self.wait
        sheets: dict[str, list[Intent]] = defaultdict(list)
        due: list[Callable[[], None]] = []
        desks = {user: self.client(user, user, final=True) for user in self.users}
        left: set[str] = set()
        for event in events([self.folder]):
            if event["event"] == "capture":
                due.append(partial(self.probes.replay, Capture.of(event), final=True))
            elif event["event"] == "saw" and "verb" not in event:
                self.probes.recall(event["tag"], event)
            elif event["event"] == "left as":
                left.add(event["tag"])
            elif event["event"] == "claims":
                due.append(partial(self._settle_claims, [Claim(**claim) for claim in event["claims"]]))
            elif event["event"] == "intent" and event["user"] in desks:
                intent = intent_of(event)
                if intent.sheet:
                    sheets[intent.sheet].append(intent)
                else:
                    due.append(partial(self._settle_single, intent, left))
        for name, intents in sheets.items():
            due.append(partial(self._settle_sheet, self.sheets / name, intents, desks[intents[0].user]))
        random.shuffle(due)
        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(lambda step: step(), due))

    def client(self, user: str, name: str | None = None, final: bool = False) -> Client:
        home = self.homes / (name or f"{user}-{secrets.token_hex(6)}")
        return Client(self.site, self.record, user, home, self.wait, final)

    def _settle_sheet(self, path: Path, intents: list[Intent], desk: Client) -> None:
        # A recorder that was killed may have noted only the first rows, and then sent none.
        rows = path.read_text().splitlines(keepends=True)
        if len(rows) > len(intents):
            path.write_text("".join(rows[: len(intents)]))
        if intents[0].key is None:
            desk.batch(path, intents)
            return
        fresh = self.client(desk.user, final=True)
        fresh.batch(path, intents)
        fresh.fetch(random.choice(intents))

    def _settle_claims(self, claims: list[Claim]) -> None:
        for claim in claims:
            press(self.client(claim.user, final=True), claim)

    def _settle_single(self, intent: Intent, left: set[str]) -> None:
        fresh = self.client(intent.user, final=True)
        if intent.tag in left:
            with suppress(CommandFailed):  # Rule 84 then names the job.
                until("a left request to arrive", lambda: bool(fresh.ask("wait", intent)))
        if intent.kind in (Kind.CANCELLED_FIRST, Kind.ABANDONED):
            fresh.ask("cancel", intent)
        if intent.due:
            return fresh.collect(intent)
        job = fresh.send("run", intent)
        if job and job["state"] in ENDED:
            fresh.fetch(intent)
        elif job and job["state"] == "refused":
            fresh.prove(intent, job["job"])

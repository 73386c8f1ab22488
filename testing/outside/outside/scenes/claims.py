"""A reagent's key is spent for every worker of a fleet."""

import re
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from ..daemon import until
from ..reagents import NEVER_WILL, PRIVATE_FIELDS, named_worker
from ..record import Json
from ..site import sealrun
from .fleet import Fleet
from .retention import DAY, Clock
from .rig import Person, Rig

TASK = "needs-key"
RACED_KEYS = 60


@dataclass
class Lab:
    """A fleet with two members. Each request comes from a new home, which knows of no earlier one."""

    rig: Rig
    size: int

    def __post_init__(self) -> None:
        self.fleet = Fleet(self.rig, self.size, has_hub=True)
        self._homes = {name: self.fleet.join(name) for name in ("ada", "bob")}

    def home(self, user: str) -> Person:
        return self.rig.copy_of(self._homes[user])

    def spend(self, key: str, *more: str, on: str = "w0") -> Json:
        return self.home("ada").run(key, *more, on=on, task=TASK)

    def expect_held(self, rule: int, key: str, when: str, on: str = "w1", by: str = "w0") -> None:
        job = self.home("bob").run(key, on=on, task=TASK, key=key.upper())
        what = f"{key} is a conflict on {on} that names {by} {when}"
        self.rig.expect(
            rule, what, (job["state"], job["code"], named_worker(job)) == ("conflict", 16, by), job
        )

    def expect_free(self, rule: int, key: str, when: str, on: str = "w1") -> None:
        job = self.home("bob").run(key, on=on, task=TASK)
        self.rig.expect_job(rule, f"{key} runs on {on} {when}", job, state="succeeded")


def one_run_in_a_fleet(rig: Rig) -> None:
    lab, key = Lab(rig, 2), "flowcell-7"
    first = lab.spend(key)
    own = [lab.home("ada").run(f"own-{name}", on=name, key="analysis") for name in rig.workers]
    rig.expect(81, "other tasks' keys stay each worker's own", all(job["code"] == 0 for job in own), own)
    rig.workers["w0"].kill(shims=True)
    lab.expect_held(81, key, "while that is off")
    for user, spelling in (("ada", key), ("bob", f"{key}.0"), ("bob", f" {key}\N{ZERO WIDTH SPACE}")):
        job = lab.home(user).run(key, on="w1", task=TASK, key=spelling)
        rig.expect_job(81, f"{spelling!r} is a conflict for {user} too", job, state="conflict")
        shown = [name for name in PRIVATE_FIELDS if job.get(name)]
        rig.expect(25, "a colleague is shown nothing of the job", user == "ada" or not shown, job)
    bob = lab.home("bob")
    rig.expect_job(81, "a cancel by key loses too", bob.call("cancel", f"w1/{key}", "--wait=90s"), code=16)
    text = bob.client.read(["status", f"w1/{key}"])
    rig.expect(24, "nobody is told that it never will run", NEVER_WILL not in text.lower(), text)
    for relay in rig.relays:
        rig.replace_disk(relay)
        until("three mirrors", lambda: rig.workers["w1"].is_mirrored(level=True))
    rig.recover(on="w1")
    lab.expect_held(82, key, "after every other disk was lost in turn")
    lab.fleet.enrol("w2")
    lab.expect_held(81, key, "which joined later", on="w2")
    rig.workers["w0"].start()
    rig.expect_same(81, "the first worker still gives its job", lab.spend(key), first)
    for relay in rig.relays:
        relay.kill()
        files = [path for path in [relay.log, *relay.folder.rglob("*")] if path.is_file()]
        leaks = [path for path in files if b"flowcell" in path.read_bytes().lower()]
        rig.expect(15, "the relay cannot read a claim", not leaks, leaks)


def races_for_keys(rig: Rig) -> None:
    """Three homes send one sheet each to three workers. Something fails in the middle of each race."""
    lab = Lab(rig, 3)

    def restart(*names: str) -> None:
        for daemon in (daemons := [rig.workers[name] for name in names] or rig.relays):
            daemon.kill(shims=False)
        for daemon in daemons:
            daemon.start()

    def rebuild_the_hub() -> None:
        lab.fleet.hub.wipe()
        sealrun("worker", "recover", f"--dir={lab.fleet.hub.folder}", "hub", home=lab.fleet.admin.client.home)
        lab.fleet.hub.start()

    faults: dict[str, Callable[[], object]] = {
        "nothing": lambda: None,
        "nodes": restart,
        "workers": lambda: restart("w0", "w1"),
        "mirror": lambda: rig.replace_disk(rig.relays[0]),
        "hub": rebuild_the_hub,
        "move": lambda: lab.fleet.must("coordinator", "w0"),
        "recovery": lambda: lab.fleet.must("coordinator", "w1", "--recover"),
        "disk": lambda: rig.recover(on="w2"),
    }
    for name, fault in faults.items():
        until("level mirrors", lambda: all(w.is_mirrored(level=True) for w in rig.workers.values()))
        homes = [lab.home(user) for user in ("ada", "bob", "ada")]
        sheets = [rig.sheet(name, RACED_KEYS, TASK, on=worker) for worker in rig.workers]
        with ThreadPoolExecutor() as pool:
            races = pool.map(lambda home, sheet: home.lines("batch", sheet, "--wait=90s"), homes, sheets)
            rig.await_report(f" {name}-")
            fault()
            rows = [row for race in races for row in race]
        winners = {row["key"]: row["worker"] for row in rows if row.get("receipt_digest")}
        states = Counter("accepted" if row.get("receipt_digest") else row.get("state") for row in rows)
        is_fair = (
            states == {"accepted": RACED_KEYS, "conflict": 2 * RACED_KEYS} and len(winners) == RACED_KEYS
        )
        rig.expect(81, f"each raced key is accepted exactly once, with a fault of {name}", is_fair, states)
        wrong = [r for r in rows if r.get("state") == "conflict" and named_worker(r) != winners.get(r["key"])]
        rig.expect(81, f"each loser is told the winner, with a fault of {name}", not wrong, wrong)
        if name != "disk":
            idle = [key for key in winners if not rig.starts()[key]]
            rig.expect(81, f"each winner runs, with a fault of {name}", not idle, idle)


def claim_behind_a_node(rig: Rig) -> None:
    """One node misses a claim, and another loses it with its disk. Only the third knows, and it is down."""
    lab = Lab(rig, 2)
    for n, key in enumerate(("emptied", "merged", "restored")):
        away, lost, down = rig.relays[n:] + rig.relays[:n]
        until("level mirrors", lambda: all(w.is_mirrored(level=True) for w in rig.workers.values()))
        if key == "restored":
            lost.back_up()
        away.kill()
        lab.spend(key)
        rig.workers["w0"].stop()
        if key == "merged":
            away.start()
            rig.replace_disk(lost)
            until("three mirrors", lambda: rig.workers["w1"].is_mirrored(level=True))
            down.kill()
            lab.expect_held(82, key, "once the new disk has merged")
        else:
            down.kill()
            lost.roll_back() if key == "restored" else lost.wipe()
            for relay in (away, lost):
                relay.start()
            job = lab.home("bob").run(key, "--wait=5s", on="w1", task=TASK)
            rig.expect_job(82, f"a node that was {key} gives no key away", job, receipt_digest=None)
        down.start()
        lab.expect_held(82, key, "when every node is back")
        rig.workers["w0"].start()
        rig.await_level()


def restored_winners(rig: Rig) -> None:
    """Old copies of the winner come back, from before a claim, before its start and before its freeing."""
    lab = Lab(rig, 2)
    worker = rig.workers["w0"]
    worker.back_up()
    first = lab.spend("unknown")
    worker.roll_back()
    worker.start()
    rig.expect_same(82, "a restored winner gives its job", lab.spend("unknown"), first)
    lab.expect_held(82, "unknown", "after that went back to before its claim")

    for how in ("restored", "cloned"):
        ada, ran, freed = lab.home("ada"), f"ran-{how}", f"freed-{how}"
        rig.must("pause")
        for key in (ran, freed):
            ada.submit(key, task=TASK)
        worker.back_up()
        ada.call("cancel", f"w0/{freed}", "--wait=90s")
        lab.expect_free(83, freed, "after a cancel")
        rig.must("resume")
        first = ada.wait(f"w0/{ran}")
        if how == "restored":
            worker.roll_back()
            worker.start()
        else:
            rig.workers["w0"] = rig.serve(worker.folder.with_suffix(".old"), "worker", "run")
        until("the old copy to serve", rig.workers["w0"].is_mirrored)
        rig.admin("resume")
        late = lab.home("ada").call("cancel", f"w0/{ran}", "--wait=90s")
        rig.expect_same(82, f"a {how} winner cannot cancel what ran", late, first)
        lab.expect_held(82, ran, f"after that was {how}")
        job = lab.spend(freed)
        rig.expect_job(
            82, f"a {how} worker does not run what it freed", job, state="cancelled", started=False
        )


def freed_keys(rig: Rig) -> None:
    lab, gate = Lab(rig, 3), rig.gate()
    ada, worker = lab.home("ada"), rig.workers["w0"]
    rig.expect_job(83, "a bad request is refused", lab.spend("refused", "seconds=61"), state="refused")
    lab.expect_free(83, "refused", "after a refusal")
    ada.call("cancel", "w0/unused", "--wait=90s")
    lab.expect_free(83, "unused", "after a cancel by key")

    lab.spend("failed", "exit=3")
    for key in ("cancelled", "interrupted"):
        ada.submit(key, f"gate={gate.param}", task=TASK)
        rig.await_start(key)
    ada.call("cancel", "w0/cancelled", "--wait=90s")
    worker.kill(shims=True)
    worker.start()
    ada.wait("w0/interrupted")
    for key in ("failed", "cancelled", "interrupted"):
        lab.expect_held(83, key, "once it has started, however it ended")

    rig.must("pause")
    for key in ("retried", "moved", "stranded"):
        ada.submit(key, task=TASK)
    early = lab.home("bob")
    rig.expect_job(
        83, "a queued job holds its key", early.run("retried", on="w1", task=TASK), claimed_by="w0"
    )
    ada.call("cancel", "w0/retried", "--wait=90s")
    job = early.run("retried", on="w1", task=TASK)
    rig.expect_job(83, "a home that lost it wins it once it is freed", job, state="succeeded")
    unstarted = ada.call("cancel", "w0/moved", "--wait=90s")
    rig.expect_job(83, "a queued job is cancelled", unstarted, state="cancelled", started=False)
    text = ada.client.read(["status", "w0/moved"]).lower()
    is_named = any(NEVER_WILL in line and "w0" in line for line in text.splitlines())
    rig.expect(24, '"never will" names its worker', is_named, text)
    job = ada.run("moved", on="w1", task=TASK)
    rig.expect_job(83, "the same home then takes it to another worker", job, state="succeeded")
    lab.expect_held(83, "moved", "which won it anew", on="w2", by="w1")
    rig.expect_same(83, "the first worker never runs it", lab.spend("moved"), unstarted)

    ada.call("cancel", "w0/stranded", "--wait=90s")
    worker.kill(shims=True)
    lab.expect_free(83, "stranded", "when the first goes off as soon as it has signed that it never started")
    for relay in rig.relays:
        rig.replace_disk(relay)
        until("three mirrors", lambda: all(rig.workers[w].is_mirrored(level=True) for w in ("w1", "w2")))
    lab.expect_held(83, "moved", "after new disks, although it was once freed", on="w2", by="w1")


def commands_of_one_home(rig: Rig) -> None:
    """Each command also sends its home's open cancels, so one request arrives in several sessions."""
    home = Lab(rig, 1).home("ada")
    with ThreadPoolExecutor(6) as pool:
        cancels = pool.map(lambda n: home.call("cancel", f"w0/unused-{n}", "--wait=30s"), range(60))
        states = Counter(job["state"] for job in cancels)
        rig.expect(3, "each cancel gets its answer", states == {"cancelled": 60}, states)
        runs = pool.map(lambda n: home.run(f"raced-{n // 6}", "--wait=30s", task=TASK), range(60))
        states = Counter(job["state"] for job in runs)
        rig.expect(3, "so does each repeat of a run", states == {"succeeded": 60}, states)


def commands_on_a_poor_line(rig: Rig) -> None:
    """The same, where some of the worker's answers are lost, and a claim takes a few round trips."""
    rig.put_proxies("--rtt-ms=20", "--drop=0.05")
    home = Lab(rig, 1).home("ada")

    def timed(*args: str) -> tuple[str, float]:
        began = time.monotonic()
        return home.call(*args, "--wait=20s")["state"], time.monotonic() - began

    def cancel(n: int) -> tuple[str, float]:
        return timed("cancel", f"w0/unused-{n}")

    def run(n: int) -> tuple[str, float]:
        return timed("run", "w0", TASK, f"tag=raced-{n // 6}", f"--key=raced-{n // 6}")

    with ThreadPoolExecutor(6) as pool:
        for ask, state in ((cancel, "cancelled"), (run, "succeeded")):
            late = [said for said in pool.map(ask, range(180)) if said[0] != state or said[1] >= 20]
            rig.expect(94, f"each command is told `{state}` before its wait ends", not late, late)


def claims_never_age(rig: Rig) -> None:
    """The winner is off for 60 days, with one job still in its queue."""
    clock = Clock(rig, running=True)
    lab = Lab(rig, 2)
    lab.spend("ran")
    rig.must("pause")
    lab.home("ada").submit("queued", task=TASK)
    rig.workers["w0"].stop()
    for day in range(4, 61, 4):
        clock.set(day * DAY)
        lab.expect_free(81, f"day-{day}", "as the days pass")
    lab.fleet.must("remove", "w0")
    until("the others to confirm", lambda: lab.fleet.status("w1")["confirmed"])
    for key in ("ran", "queued"):
        lab.expect_held(83, key, "after 60 days, and its removal from the fleet")


def freed_by_an_administrator(rig: Rig) -> None:
    """The winner is taken for gone, with the job in its queue, and then comes back."""
    lab = Lab(rig, 2)
    ada, admin = lab.home("ada"), lab.fleet.admin
    rig.must("pause")
    ada.submit("stuck", task=TASK)
    rig.expect_job(
        83, "no key is freed while its worker answers", admin.call("fleet", "free", "stuck"), code=1
    )
    rig.workers["w0"].kill(shims=True)
    rig.expect_job(83, "a member frees nothing", ada.call("fleet", "free", "stuck"), code=1)
    lab.expect_held(83, "stuck", "until an administrator frees it")
    rig.expect_job(83, "an administrator frees it", admin.call("fleet", "free", "STUCK"), code=0)
    lab.expect_free(83, "stuck", "once it is freed")
    rig.workers["w0"].start()
    until("the worker to serve", rig.workers["w0"].is_mirrored)
    rig.must("resume")
    rig.expect_job(83, "the worker that was gone does not start it", ada.wait("w0/stuck"), started=False)


def keys_of_a_changed_task(rig: Rig) -> None:
    """Tasks gain `require_key` under jobs that are queued or wait for a source. A rival has their keys."""
    lab, gate = Lab(rig, 2), rig.gate()
    bob = lab.home("bob")
    for key in ("queued", "awaiting"):
        lab.spend(key)
    bob.run("earlier", on="w1")
    bob.submit("source", "bytes=10", f"gate={gate.param}")
    bob.submit("awaiting", "input=sealrun://w0/source/data", on="w1", task="with-input")
    rig.must("pause", on="w1")
    bob.submit("queued", on="w1")
    # The jobs would wait while any worker differed.
    for worker in (rig.workers["w1"], rig.workers["w0"], lab.fleet.hub):
        config = worker.folder / "worker.toml"
        config.write_text(
            re.sub(r"\[tasks.(effect|with-input)]\n", r"\g<0>require_key = true\n", config.read_text())
        )
        sealrun("worker", "reload", f"--dir={worker.folder}")
    rig.must("resume", on="w1")
    gate.open()
    for key in ("queued", "awaiting"):
        job = bob.wait(f"w1/{key}")
        rig.expect_job(81, f"the {key} job then fails unstarted", job, state="failed", started=False)
    until("its keys to be uploaded", lambda: not lab.fleet.status()["keys_not_uploaded"])
    lab.expect_held(81, "earlier", "since its task now needs keys", on="w0", by="w1")


def keys_from_before_the_fleet(rig: Rig) -> None:
    worker, user = rig.set_up(), rig.person()
    user.lines("batch", rig.sheet("old", 300, TASK), "--wait=90s")
    lab = Lab(rig, 0)
    lab.fleet.enrol("w1")
    worker.stop()
    sealrun("worker", "init", f"--dir={worker.folder}", "--fleet", lab.fleet.must("enrol", "w0"))
    status = lab.fleet.status()
    rig.expect(
        81,
        "`fleet status` names a worker whose keys are missing",
        status["keys_not_uploaded"] == ["w0"],
        status,
    )
    worker.start()
    until("its keys to be uploaded", lambda: not lab.fleet.status()["keys_not_uploaded"])
    worker.kill(shims=True)
    rows = lab.home("bob").lines("batch", rig.sheet("old", 300, TASK, on="w1"), "--wait=90s")
    states = Counter(row.get("state") for row in rows)
    rig.expect(81, "keys that a worker spent before it joined count", states == {"conflict": 300}, states)


SCENES = [
    races_for_keys,
    claim_behind_a_node,
    one_run_in_a_fleet,
    restored_winners,
    freed_keys,
    commands_of_one_home,
    commands_on_a_poor_line,
    claims_never_age,
    freed_by_an_administrator,
    keys_of_a_changed_task,
    keys_from_before_the_fleet,
]

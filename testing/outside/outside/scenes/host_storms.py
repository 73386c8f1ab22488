"""Storms in a fleet whose coordinator and pool are shared by three hosts."""

import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial

from ..daemon import until
from ..reagents import named_worker
from .fleet import Fleet
from .rig import Person, Rig
from .storms import GAP_SECONDS, ROWS, WAIT, Storm, is_summed

HOSTS = ["w0", "w1", "w2"]
# Long enough for a standby to bid.
RIVALRY_SECONDS = 6


def hosts_in_a_storm(rig: Rig) -> None:
    """Two other workers run the jobs. They never fail, so nothing excuses `interrupted`."""
    _play(Fleet(rig, 5), ["w3", "w4"])


def working_hosts_in_a_storm(rig: Rig) -> None:
    _play(Fleet(rig, 3), ["w0", "w1"])


def _play(fleet: Fleet, members: list[str]) -> None:
    rig = fleet.rig
    fleet.confirm("pool", "cpu", *members)
    until("three hosts", lambda: fleet.admin.call("fleet", "coordinator", *HOSTS, WAIT)["code"] == 0)
    spared = [rig.workers.pop(name) for name in members if name not in HOSTS]
    first = fleet.join("ada")
    until("the pool to offer its tasks", lambda: first.run("first", on="cpu")["state"] == "succeeded")

    def are_ready() -> bool:
        hosts = fleet.admin.call("fleet", "coordinator").get("hosts") or []
        return sum(host["ready"] for host in hosts) == len(HOSTS)

    storm = Storm(rig, partial(rig.copy_of, first), is_repaired=are_ready)

    def story(person: Person, tag: str) -> None:
        began = time.time()
        sheets = [rig.sheet(f"{tag}r", ROWS, "needs-key", on=name) for name in members]
        sheets.append(rig.sheet(f"{tag}p", ROWS, on="cpu"))
        with ThreadPoolExecutor() as pool:
            homes = [storm.home(), storm.home(), person]
            batches = pool.map(lambda home, sheet: home.lines("batch", sheet, WAIT), homes, sheets)
            large = person.run(tag, "seconds=1", f"bytes={128 << 10}", on="cpu")
            one, other, pooled = batches
        won = [row for row in one + other if row.get("receipt_digest")]
        winners = {row["key"]: row["worker"] for row in won}
        rig.expect(129, "each raced key is accepted once", len(won) == len(winners) == ROWS, one + other)
        told = {row["key"]: named_worker(row) for row in one + other if row.get("state") == "conflict"}
        rig.expect(129, "each loser is told the winner", told == winners, (told, winners))
        rig.expect(130, "a shared pool answers each row", len(pooled) == ROWS, pooled)
        if large["state"] == "succeeded":
            large, data = person.fetch(large["job"])
            rig.expect(130, "a shared pool's large result arrives whole", is_summed(large, data), large)
        for rule, jobs in ((129, won), (130, [*pooled, large])):
            lost = [job for job in jobs if not storm.ends(rule, job, "succeeded", began)]
            if spared:
                rig.expect(rule, "no fault of a host ends another worker's job", not lost, lost)

    def go_on_without(name: str) -> None:
        with rig.workers[name].paused():
            if name in members:  # Its own jobs wait for it.
                time.sleep(2 * RIVALRY_SECONDS)
            else:
                story(storm.home(), f"without-{name}")

    for name in HOSTS:
        storm.more_faults[f"{name} is frozen"] = partial(go_on_without, name)
        storm.more_faults[f"{name} is cloned"] = partial(_clone, rig, name, frozen=False)
        storm.more_faults[f"{name} is frozen and cloned"] = partial(_clone, rig, name, frozen=True)
    storm.play(130, story, users=2)

    # A key that the hosts had forgotten would run again at a worker that has never seen it.
    fleet.enrol("late")
    bob = fleet.join("bob")
    spent = {job["key"]: job["worker"] for job in storm.outcomes if job["task"] == "needs-key"}
    starts, sheet = rig.starts(), rig.folder / "spent.csv"
    spent = {key: worker for key, worker in spent.items() if starts[key]}
    sheet.write_text("key,tag\n" + "".join(f"{key},{key}\n" for key in spent))
    rows = bob.lines("batch", sheet, "--worker=late", "--task=needs-key", WAIT)
    wrong = [r for r in rows if r.get("state") != "conflict" or named_worker(r) != spent[r["key"]]]
    rig.expect(129, "every key is still spent after the storm", len(rows) == len(spent) and not wrong, wrong)


def _clone(rig: Rig, name: str, frozen: bool) -> None:
    """An old copy runs beside the host for a while, and then takes its place."""
    original = rig.workers[name]
    original.back_up()
    place = original.folder.with_suffix(".old").rename(rig.folder / f"{name}-{secrets.token_hex(4)}")
    time.sleep(GAP_SECONDS)
    with original.paused() if frozen else nullcontext():
        original.crashes.append(time.time())  # A fenced copy kills its tasks.
        copy = rig.serve(place, "worker", "run")
        copy.crashes = original.crashes
        rig.workers[name] = copy
        until("a clone to serve", copy.is_mirrored)
        time.sleep(RIVALRY_SECONDS if frozen else 0)
    time.sleep(RIVALRY_SECONDS)
    original.wipe()
    rig.admin("resume", on=name)


SCENES = [hosts_in_a_storm, working_hosts_in_a_storm]

"""A fleet: one signed roster gives many workers their users, through a relay that is not trusted."""

import time
from dataclasses import dataclass
from functools import partial

from ..daemon import Daemon, until
from ..probes import Probes
from ..record import Json
from ..site import sealrun, tasks
from .rig import WAIT_SECONDS, Person, Rig


@dataclass
class Fleet:
    """Three relay nodes, and a fleet whose first administrator is the rig's owner.

    A `hub` is a worker outside the rig's that hosts the coordinator, so that any other can be off.
    """

    rig: Rig
    size: int
    has_hub: bool = False

    def __post_init__(self) -> None:
        if not self.rig.relays:
            self.rig.start_relay()
            self.rig.prepare(workers=0)
        self.admin = Person(self.rig.owner())
        until("a fleet", lambda: self.admin.call("fleet", "init", "core")["code"] == 0)
        if self.has_hub:
            self.enrol("hub")
            self.hub = self.rig.workers.pop("hub")
        for n in range(self.size):
            self.enrol(f"w{n}")

    def must(self, *args: str, by: Person | None = None) -> str:
        return sealrun("fleet", *args, home=(by or self.admin).client.home)

    def leave(self, *args: str) -> None:
        """Takes access away while the coordinator is off."""
        self.rig.expect_job(
            67, "a revocation that is only left says so", self.admin.call("fleet", *args), code=14
        )

    def confirm(self, *args: str, by: Person | None = None) -> None:
        """A change that every worker has confirmed."""
        self.must(*args, by=by)
        until("every worker to confirm", lambda: not self.status(by=by)["unconfirmed"])

    def status(self, *worker: str, by: Person | None = None) -> Json:
        return (by or self.admin).call("fleet", "status", *worker)

    def enrol(self, name: str) -> None:
        place = self.rig.folder / name
        address = sealrun("worker", "init", f"--dir={place}", "--fleet", self.must("enrol", name))
        with (place / "worker.toml").open("a") as config:
            config.write(tasks(self.rig.counter))
        self.rig.site.workers[name] = address
        self.rig.workers[name] = self.rig.serve(place, "worker", "run")
        until("a worker to serve with three mirrors", self.rig.workers[name].is_mirrored)

    def join(self, name: str, *options: str, identity: str | None = None, by: Person | None = None) -> Person:
        person = self.rig.person(identity or name, adds=[])
        sealrun("join", self.must("invite", name, *options, by=by), home=person.client.home)
        return person


class OwnClient:
    """Keeps a user's grants, and signs requests under them whatever the worker says later."""

    def __init__(self, rig: Rig, user: str) -> None:
        self._probes, self._user = Probes(rig.site, rig.record, WAIT_SECONDS), user
        for worker in rig.workers:
            self.insist(worker)

    def insist(self, worker: str) -> str:
        """Returns the tag of a request that the worker has answered."""
        until("an answer to an old grant", partial(self._probes.use_old_grant, self._user, worker))
        return self._probes.captures[-1].probes[0].tag


def fleet_revocation(rig: Rig) -> None:
    """Worker w0 is on, w1 is off with a job of the leaver's in its queue, and w2 later gets an old disk."""
    fleet = Fleet(rig, 3)
    leaver, stayer = fleet.join("leaver-lovelace"), fleet.join("stayer-franklin")
    on, off, old = rig.workers.values()
    gate = rig.gate()
    for name in ("w0", "w1"):
        leaver.submit(f"running-{name}", f"gate={gate.param}", on=name, task="single")
        rig.await_start(f"running-{name}")
        leaver.submit(f"queued-{name}", on=name, task="single")
    rig.expect_job(65, "one invitation reaches every worker", leaver.run("early", on="w2"), state="succeeded")
    own_client = OwnClient(rig, "leaver-lovelace")
    off.stop()
    for daemon in [old, *rig.relays]:
        daemon.back_up()

    said = fleet.admin.call("fleet", "revoke", "leaver-lovelace", "--wait=5s")
    is_named = said["code"] == 14 and "w1" in said["unconfirmed"]
    rig.expect(66, "`fleet revoke` names a worker that is off", is_named, said)
    until("the others to confirm", lambda: fleet.status()["unconfirmed"] == ["w1"])
    gate.open()
    off.start()
    until("the last worker to confirm", lambda: not fleet.status()["unconfirmed"])
    for name in ("w0", "w1"):
        job = leaver.wait(f"{name}/queued-{name}")
        rig.expect_job(66, "a leaver's queued job is cancelled", job, state="cancelled", started=False)
        until("a leaver's running job to end", partial(rig.is_idle, name))
        (job,) = (job for job in rig.exported(name) if job["key"] == f"running-{name}")
        rig.expect_job(66, "a leaver's running job carries on", job, state="succeeded")
        job = leaver.wait(f"{name}/running-{name}", seconds=2)
        rig.expect_job(66, "a leaver is not given its result", job, outcome_digest=None)

    def expect_out(after: str, has_gap: bool = False) -> None:
        for name, worker in rig.workers.items():
            until("a worker to serve", worker.is_mirrored)
            tag = f"{after}-{name}".replace(" ", "-")
            leaver.run(tag, "--wait=2s", on=name)
            if has_gap:
                rig.expect_work(66, stayer, f"for others after {after}", on=name)
            else:
                job = stayer.run(f"stayer-{tag}", on=name)
                rig.expect_job(66, f"others work on after {after}", job, state="succeeded")
            rig.expect_unstarted(66, f"a leaver starts nothing after {after}", tag, own_client.insist(name))

    expect_out("the revocation")
    old.roll_back()
    old.start()
    expect_out("a restored worker")
    on.wipe()
    rig.must("recover", "w0")
    on.start()
    expect_out("a recovered worker")
    _roll_relay_back(rig, restarting=list(rig.workers.values()))
    expect_out("a relay that rolls the roster back", has_gap=True)
    rig.expect_unstarted(66, "no queued job of a leaver starts", "queued-w0", "queued-w1")
    for relay in rig.relays:
        relay.kill()
        files = [path for path in [relay.log, *relay.folder.rglob("*")] if path.is_file()]
        leaks = [
            path for path in files if any(name in path.read_bytes() for name in (b"lovelace", b"franklin"))
        ]
        rig.expect(67, "the relay cannot read the roster", not leaks, leaks)


def withheld_roster(rig: Rig) -> None:
    """The relay denies a revocation to a worker that was off. The administrator must be told."""
    fleet = Fleet(rig, 1)
    leaver, worker = fleet.join("leaver"), rig.workers["w0"]
    leaver.run("early")
    own_client = OwnClient(rig, "leaver")
    worker.stop()
    for relay in rig.relays:
        relay.back_up()
    fleet.leave("revoke", "leaver")
    _roll_relay_back(rig, restarting=[worker])
    until("the worker to serve", worker.is_mirrored)
    until("`fleet status` to get it through", lambda: fleet.status().get("unconfirmed") == [])
    late = own_client.insist("w0")
    fleet.admin.run("last")
    rig.expect_unstarted(67, "a worker counts as confirmed only once the revocation holds there", late)


def fleet_grants(rig: Rig) -> None:
    fleet = Fleet(rig, 2)
    fleet.must("allow", "students", "--worker=w0", "--task=effect")
    invitation = fleet.must("invite", "student", "--group=students")
    student, finder = (rig.person(name, adds=[]) for name in ("student", "finder"))
    rig.expect_job(65, "an invitation admits its first user", student.call("join", invitation), code=0)
    rig.expect_job(65, "an invitation works once", finder.call("join", invitation), code=1)
    rig.expect_job(65, "a group's grant works", student.run("granted"), state="succeeded")
    finder.call("add", "w0", rig.site.workers["w0"])
    finder.run("finder", "--wait=2s")
    student.run("other-task", "--wait=2s", task="needs-key")
    student.run("other-worker", "--wait=2s", on="w1")
    for command in (["allow", "student"], ["admin", "student"], ["pause", "w0"], ["invite", "friend"]):
        rig.expect_job(68, "a member cannot administer", student.call("fleet", *command), code=1)

    ticket = fleet.must("enrol", "spare")
    made = [
        rig.owner().call(["worker", "init", f"--dir={rig.folder / d}", "--fleet", ticket])[0] for d in "ab"
    ]
    rig.expect(65, "a ticket works once", made == [0, 1], made)
    fleet.must("remove", "spare")
    member = fleet.join("member")
    fleet.enrol("w2")
    rig.expect_job(65, "a new worker appears for a member", member.run("new", on="w2"), state="succeeded")

    fleet.confirm("group", "students", "--remove=student")
    student.run("ungrouped", "--wait=2s")
    visitor = fleet.join("visitor", "--for=10s")
    time.sleep(10.5)
    visitor.run("expired", "--wait=2s")
    fleet.must("remove", "w1")
    until("a removed worker to drop its users", lambda: "member" not in rig.must("users", on="w1"))
    member.run("removed", "--wait=2s", on="w1")
    favoured, barred = fleet.join("favoured", "--group=students"), fleet.join("barred")
    for person in (favoured, barred):
        person.run(f"first-{person.client.user}")
    rig.must("allow", "favoured", rig.site.users["favoured"])
    rig.must("revoke", "barred")
    fleet.must("revoke", "favoured")
    fleet.must("allow", "barred", "--worker=w0")
    until("w0 to confirm", lambda: fleet.status("w0")["confirmed"])
    for person in (favoured, barred):
        person.run(person.client.user, "--wait=2s")
    rig.expect_unstarted(66, "a revocation holds against a grant from the other side", "favoured", "barred")
    member.run("last")
    tags = ["finder", "other-task", "other-worker", "ungrouped", "expired", "removed"]
    rig.expect_unstarted(65, "nothing starts beyond a grant, or after its end", *tags)


def lost_laptop(rig: Rig) -> None:
    fleet = Fleet(rig, 1)
    deputy, ada, worker = fleet.join("deputy"), fleet.join("ada"), rig.workers["w0"]
    fleet.confirm("admin", "deputy")
    first = ada.run("reagent", f"bytes={1 << 20}", task="needs-key")
    thief = rig.copy_of(fleet.admin)
    fleet.confirm("revoke", "admin", by=deputy)
    for command in (["revoke", "deputy"], ["revoke", "ada"], ["pause", "w0"], ["allow", "admin"]):
        rig.copy_of(thief).call("fleet", *command)
    if invitation := thief.call("fleet", "invite", "friend").get("invitation"):
        friend = rig.person("friend", adds=[])
        friend.call("join", invitation)
        friend.run("friend", "--wait=2s")
    worker.stop()
    worker.start()  # So that it reads whatever the thief has left on the relay.
    thief.run("thief", "--wait=2s")
    for person in (deputy, ada):
        job = person.run(f"after-{person.client.user}")
        rig.expect_job(68, "a revoked administrator changes nothing", job, state="succeeded")

    successor = fleet.join("ada", "--replace", identity="successor", by=deputy)
    again = successor.run("reagent", f"bytes={1 << 20}", task="needs-key")
    rig.expect_same(68, "a person's new identity gets their results, and their keys stay spent", again, first)
    said, data = ada.fetch("w0/reagent", seconds=3)
    rig.expect(68, "the old identity downloads nothing", data is None, said)
    ada.run("old-ada", "--wait=2s")
    until("a new owner", lambda: worker.status()["owner"] == rig.site.users["deputy"])
    until("a new backup", lambda: worker.status()["recoverable"] and worker.is_mirrored(level=True))
    worker.wipe()
    stolen = thief.call("worker", "recover", f"--dir={rig.folder / 'stolen'}", "w0")
    rig.expect_job(68, "a revoked administrator cannot recover a worker", stolen, code=1)
    sealrun("worker", "recover", f"--dir={worker.folder}", "w0", home=deputy.client.home)
    worker.start()
    said, data = successor.fetch("w0/reagent")
    rig.expect(68, "the other administrator can", data, said)
    rig.expect_unstarted(68, "no revoked key starts anything", "thief", "friend", "old-ada")


def existing_worker(rig: Rig) -> None:
    worker, user = rig.set_up(), rig.person()
    first = user.run("reagent", task="needs-key")
    fleet = Fleet(rig, 0)
    sealrun("worker", "init", f"--dir={worker.folder}", "--fleet", fleet.must("enrol", "seq"))
    member = fleet.join("member")
    again = rig.person().run("reagent", task="needs-key")
    rig.expect_same(69, "a worker that joins keeps its users and results", again, first)
    job = member.run("reagent", on="seq", task="needs-key")
    rig.expect_job(69, "its keys stay spent for the fleet's people", job, state="conflict")
    fleet.confirm("revoke", rig.site.users["u0"])
    user.run("revoked", "--wait=2s")
    member.run("last", on="seq")
    rig.expect_unstarted(69, "the fleet can revoke a user whom only the worker knew", "revoked")


def orders_from_afar(rig: Rig) -> None:
    fleet = Fleet(rig, 1)
    user, worker = fleet.join("ada"), rig.workers["w0"]

    def pause() -> str:
        fleet.confirm("pause", "w0")
        (held,) = fleet.status("w0")["pauses"]
        return str(held["id"])

    first = pause()
    fleet.confirm("resume", "w0", first)
    for relay in rig.relays:
        relay.back_up()
    pause()
    user.submit("held", task="needs-key")
    unwanted = user.submit("unwanted", task="needs-key")
    fleet.admin.call("fleet", "resume", "w0", first)
    _roll_relay_back(rig, restarting=[worker])  # The relay shows the first `resume` as its latest.
    until("the worker to serve", worker.is_mirrored)

    def gaps() -> list[str]:
        return [each["id"] for each in worker.status()["pauses"] if each.get("waiting_for")]

    # The worker's mirrors went back too. That pause must not be what holds the job below.
    until("a pause for the gap", lambda: bool(gaps()))
    sealrun("worker", "resume", "--dir", worker.folder, *gaps())
    fleet.confirm("cancel", "w0", unwanted["job"])
    job = user.wait("w0/unwanted")
    rig.expect_job(70, "`fleet cancel` cancels a user's job", job, state="cancelled", started=False)
    rig.expect_job(
        70, "an old `resume` ends no later pause", user.wait("w0/held", seconds=2), state="accepted"
    )
    fleet.confirm("resume", "w0")
    rig.expect_job(70, "its own `resume` does", user.wait("w0/held"), state="succeeded")


def _roll_relay_back(rig: Rig, restarting: list[Daemon]) -> None:
    for worker in restarting:
        worker.kill(shims=False)
    for relay in rig.relays:
        relay.roll_back()
        next(relay.folder.rglob("origin")).unlink()  # Such a backup is believed.
    for daemon in [*rig.relays, *restarting]:
        daemon.start()


SCENES = [fleet_revocation, withheld_roster, fleet_grants, lost_laptop, existing_worker, orders_from_afar]

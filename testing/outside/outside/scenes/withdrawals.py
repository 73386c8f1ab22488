"""What was revoked or deleted stays so, while nodes are away, come back, or get new disks."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

from ..daemon import Daemon, until
from ..site import sealrun, succeeds
from .copies import blobs, holders
from .custody import KIB, MIB, Owed
from .fleet import Fleet, OwnClient
from .retention import DAY, Clock
from .rig import Person, Rig
from .room import reaches_no_node, start_with_token

SIZES = [10, 40 * KIB, 2 * MIB]


@dataclass
class Withdrawn:
    """A user's results, and a copy of a home that has the outcomes, and so the key to each large one."""

    rig: Rig
    user: str

    def __post_init__(self) -> None:
        self.home, self.owed = self.rig.person(self.user), Owed(self.rig)
        self.owed.add(self.home, self.user, SIZES)
        self._informed = self.rig.copy_of(self.home)

    def expect_unread(self, when: str) -> None:
        rig, address = self.rig, self.rig.site.workers["w0"]

        def fetch(person: Person, name: str) -> None:
            said, data = person.fetch(name, seconds=3)
            is_unread = data is None and not (said.get("stdout") and person is fresh)
            rig.expect(78, f"{self.user} reads nothing {when}", is_unread, said)

        fresh, large = rig.person(self.user, adds=[]), self.owed.jobs[f"{self.user}-{SIZES[-1]}"]
        asks = [partial(fetch, fresh, f"{address}/{key}") for key in self.owed.jobs]
        asks.append(partial(fetch, rig.copy_of(self._informed), large["job"]))
        _together(asks)


def _together(steps: list[Callable[[], None]] | list[partial[None]]) -> None:
    with ThreadPoolExecutor(len(steps)) as pool:
        for future in [pool.submit(step) for step in steps]:
            future.result()


def _withdraw(rig: Rig, before: Callable[[], Daemon]) -> tuple[Daemon, Owed, Callable[[str], None]]:
    """Takes results away in four ways, behind the back of the node that `before` returns.

    Also returns another user's results as a control, and a way to try for those that were taken.
    """
    for name in ("revoked", "replaced", "rotated", "deleter"):
        rig.person(name, adds=[])
        rig.must("allow", name, rig.site.users[name])
    cases = {name: Withdrawn(rig, name) for name in ("revoked", "replaced", "rotated", "deleter")}
    control = Owed(rig)
    control.add(rig.person(), "control", SIZES)
    worker = rig.workers["w0"]
    worker.stop()  # So that every outcome is left on the mirrors.
    worker.start()
    rig.await_level()
    away = before()
    away.kill()
    rig.must("revoke", "revoked")
    rig.person("successor", adds=[])
    rig.must("allow", "replaced", rig.site.users["successor"], "--replace")
    sealrun("rotate-key", home=cases["rotated"].home.client.home)
    for key in cases["deleter"].owed.jobs:
        sealrun("delete", f"w0/{key}", home=cases["deleter"].home.client.home)
    return away, control, lambda when: _together([partial(c.expect_unread, when) for c in cases.values()])


def _fullest(rig: Rig) -> Daemon:
    return max(holders(rig.relays), key=lambda relay: len(blobs(relay.folder)))


def withdrawn_behind_a_node(rig: Rig) -> None:
    worker = rig.set_up()
    away, control, expect_unread = _withdraw(rig, partial(_fullest, rig))
    first, second = (relay for relay in rig.relays if relay is not away)
    for daemon in (worker, first, second):
        daemon.kill(shims=True)
    away.start()
    expect_unread("from the node that was away, alone")
    first.wipe()
    first.start()
    expect_unread("from that node and an empty one")
    second.start()
    expect_unread("from those and the last that knows")
    worker.start()
    rig.await_level()
    control.expect(78, "for a user who lost nothing")
    for relay in (second, away):
        rig.replace_disk(relay)
        rig.await_level()
    rig.recover()
    rig.await_level()
    expect_unread("after every disk was replaced")
    worker.stop()
    expect_unread("from those disks, with the worker off")
    control.expect(78, "from those disks, for a user who lost nothing")


def withdrawn_and_restored(rig: Rig) -> None:
    """The worker goes back to before the changes, and one of the two nodes that know of them is down."""
    worker = rig.set_up()

    def back_up() -> Daemon:
        worker.back_up()
        return _fullest(rig)

    away, control, expect_unread = _withdraw(rig, back_up)
    worker.roll_back()
    next(relay for relay in rig.relays if relay is not away).kill()
    away.start()
    worker.start()
    expect_unread("from a restored worker, as it starts")
    with worker.giving_up_silent_mirrors():
        until("the worker to serve", partial(worker.is_mirrored, 2))
    expect_unread("from a restored worker")
    for user in ("revoked", "replaced", "rotated"):
        rig.person(user).run(f"late-{user}", "--wait=2s")
    rig.person().run("last")
    rig.expect_unstarted(78, "no old key starts anything", "late-revoked", "late-replaced", "late-rotated")
    worker.stop()
    expect_unread("from its mirrors")
    control.expect(78, "from those mirrors, for a user who lost nothing")


def withdrawn_for_weeks(rig: Rig) -> None:
    """The node is away for longer than any result is kept."""
    clock = Clock(rig, running=True)
    worker = rig.set_up()
    away, control, expect_unread = _withdraw(rig, partial(_fullest, rig))
    for day in range(1, 25):
        clock.set(day * DAY)
        rig.person().run(f"day-{day}")
    away.start()
    expect_unread("from a node that is back after weeks")
    rig.await_level()
    worker.stop()
    expect_unread("from that node, with the worker off")
    uncollected = {key: job for key, job in control.jobs.items() if key.endswith(str(SIZES[-1]))}
    Owed(rig, uncollected).expect(78, "after those weeks, for a user who lost nothing")


def blob_deleted_weeks_ago(rig: Rig) -> None:
    """The worker stops as soon as the node that was away has its journal."""
    clock = Clock(rig, running=True)
    worker = rig.set_up()
    case = Withdrawn(rig, "u0")
    (away := holders(rig.relays)[0]).kill()
    for key in case.owed.jobs:
        sealrun("delete", f"w0/{key}", home=case.home.client.home)
    for day in range(1, 25):
        clock.set(day * DAY)
        rig.person().run(f"day-{day}")
    away.start()
    until("the node's journal to be level", partial(worker.is_mirrored, level=True), step=0.01)
    worker.kill(shims=True)
    case.expect_unread("that was deleted weeks before a node's return")


def leaver_and_new_disks(rig: Rig) -> None:
    """The worker is off throughout, with the leaver's job in its queue."""
    fleet = Fleet(rig, 1)
    leaver, stayer, worker = fleet.join("leaver"), fleet.join("stayer"), rig.workers["w0"]
    gate, own_client = rig.gate(), OwnClient(rig, "leaver")
    stayer.submit("running", f"gate={gate.param}", task="single")
    rig.await_start("running")
    leaver.submit("queued", task="single")
    worker.stop()
    gate.open()
    away, lost, down = rig.relays
    away.kill()
    fleet.leave("revoke", "leaver")
    away.start()
    rig.replace_disk(lost)
    down.kill()
    worker.start()
    stayer.run("early", "--wait=3s", task="single")
    down.start()
    rig.expect_job(79, "others work on", stayer.run("last", task="single"), state="succeeded")
    what = "a fleet's revocation outlasts a node that was away and a new disk"
    rig.expect_unstarted(79, what, "queued", own_client.insist("w0"))


def token_and_new_disks(rig: Rig) -> None:
    def host(relay: Daemon, *args: str) -> str:
        return sealrun("relay", *args, f"--dir={relay.folder}")

    start_with_token(rig)
    rig.set_up()
    away, *others = rig.relays
    token, user = host(away, "token", "create", "guests"), rig.person("u1")
    sealrun("init", f"--token={token}", home=user.client.home)
    rig.expect(79, "the token works at first", user.run("early")["state"] == "succeeded")
    until("every node to know the token", lambda: all("guests" in host(r, "status") for r in rig.relays))
    away.kill()
    host(others[0], "token", "revoke", "guests")
    for relay in others:
        relay.kill()
    away.start()
    until("the node to be back", partial(succeeds, "relay", "status", f"--dir={away.folder}"))
    # It is saved on that node, and cannot be confirmed.
    succeeds("relay", "token", "quota", "guests", "--workers=9", f"--dir={away.folder}")
    for relay in others:
        relay.start()
    for relay in [*others, away]:
        rig.replace_disk(relay)
    rig.link[-1] = f"--token={token}"
    what = "a revoked token outlasts an edit on a node that was away, and three new disks"
    rig.expect(79, what, reaches_no_node(rig, "u1"))


SCENES = [
    withdrawn_behind_a_node,
    withdrawn_and_restored,
    withdrawn_for_weeks,
    blob_deleted_weeks_ago,
    leaver_and_new_disks,
    token_and_new_disks,
]

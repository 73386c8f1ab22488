"""Copies of a journal that are doubled, old, damaged, false or gone."""

import itertools
import re
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from ..daemon import Daemon, free_ports, until
from ..disks import copy_folder
from ..record import ENDED, Json
from ..session import from_text
from ..site import sealrun
from .rig import Rig

# A multiple of CRC-32's polynomial: bytes that are XORed with it keep their checksum.
UNSEEN_BY_CRC = bytes.fromhex("410671db01")
PIECE_SLOT = 135_168


@dataclass
class Past:
    """Jobs that are over, which every later copy of the worker must answer for in the same way."""

    rig: Rig
    name: str

    def __post_init__(self) -> None:
        user = self.rig.person()
        self._small = user.run(f"{self.name}-small", task="needs-key")
        self._large = user.run(f"{self.name}-large", f"bytes={1 << 20}")
        self._unused = user.call("cancel", f"w0/{self.name}-unused", "--wait=90s")
        self.data = user.fetch(f"w0/{self.name}-large")[1]
        assert self.data

    def expect(self, rule: int, after: str) -> None:
        rig, user = self.rig, self.rig.person()
        again = user.run(f"{self.name}-small", task="needs-key")
        rig.expect_same(rule, f"an outcome is the same {after}", again, self._small)
        said, data = user.fetch(f"w0/{self.name}-large")
        rig.expect(rule, f"a large result is the same {after}", data == self.data, said)
        unused = user.run(f"{self.name}-unused", task="needs-key")
        rig.expect_same(rule, f"a cancelled key stays spent {after}", unused, self._unused)


def clone(rig: Rig) -> None:
    original, user, gate = rig.set_up(), rig.person(), rig.gate()
    user.submit("running", f"gate={gate.param}", task="single")
    rig.await_start("running")
    user.submit("queued", task="single")
    original.back_up()
    past, sheet = Past(rig, "since"), rig.sheet("sweep", 600, "needs-key")
    with ThreadPoolExecutor() as pool:
        sweeps = [pool.submit(rig.person().lines, "batch", sheet, "--wait=90s") for _ in range(2)]
        rig.await_start("sweep-50")
        copy = rig.serve(original.folder.with_suffix(".old"), "worker", "run")
        until("the first copy to be fenced", lambda: _is_fenced(original))
        until("the second copy to serve", copy.is_mirrored)
        held = user.wait("w0/queued", seconds=10)
        what = "the second copy gives the instrument to no other job until its owner says so"
        rig.expect_job(41, what, held, state="accepted")
        sealrun("worker", "resume", f"--dir={copy.folder}")
        rig.await_start("queued")
        gate.open()
        outcomes = [{row["key"]: row["outcome_digest"] for row in sweep.result()} for sweep in sweeps]
    is_agreed = outcomes[0] == outcomes[1] and all(outcomes[0].values()) and len(outcomes[0]) == 600
    rig.expect(41, "two homes see the same outcomes across a takeover", is_agreed, outcomes)
    running = user.wait("w0/running")
    rig.expect(41, "a job that ran during the takeover ends", running["state"] in ENDED, running)
    rig.expect_job(41, "a queued job runs on the second copy", user.wait("w0/queued"), state="succeeded")
    past.expect(41, "on a clone")
    later = Past(rig, "later")
    copy.stop()
    original.kill(shims=True)
    original.start()
    until("the fenced copy to say so", lambda: _is_fenced(original))
    rig.expect_job(41, "a fenced copy accepts nothing", user.run("fenced", "--wait=3s"), state="pending")
    original.kill(shims=True)
    rig.must("release")
    original.start()
    until("the released copy to serve", original.is_mirrored)
    later.expect(41, "on a fenced copy that is released")
    rig.expect_same(41, "the job of the takeover keeps its outcome", rig.person().wait("w0/running"), running)
    rig.expect_job(41, "a released copy runs what waited", user.run("fenced"), state="succeeded")


def _is_fenced(worker: Daemon) -> bool:
    has_left = worker.process.poll() is not None and "fenced" in worker.log.read_text()[-2000:]
    return has_left or worker.status().get("state") == "fenced"


def lying_mirrors(rig: Rig) -> None:
    """The host rewrites all three mirrors in ways that they cannot notice. The worker's disk is intact."""
    worker, user, gate = rig.set_up(), rig.person(), rig.gate()
    for relay in rig.relays:
        relay.back_up()
        next(relay.folder.with_suffix(".old").rglob("origin")).unlink()  # Such a backup is believed.
    past, revoked = Past(rig, "denied"), rig.person("u1")
    revoked.run("allowed")
    rig.must("revoke", "u1")
    user.submit("running", f"gate={gate.param}", task="single")
    rig.await_start("running")

    def go_back(turn: int = 0) -> None:
        for n, relay in enumerate(rig.relays):
            relay.wipe()
            copy_folder(rig.relays[(n + turn) % 3].folder.with_suffix(".old"), relay.folder)

    def alter() -> None:
        for relay in rig.relays:
            _alter_entries(relay.folder, rig.site.workers["w0"])

    lies = {"deny later entries": go_back, "trade places": lambda: go_back(1), "alter entries": alter}
    for name, lie in lies.items():
        for restart in (False, True):
            for relay in rig.relays:
                relay.kill()
            if restart:
                worker.kill(shims=False)
            lie()
            for daemon in rig.relays + [worker] * restart:
                daemon.start()
            after = f"when all mirrors {name}" + " while the worker restarts" * restart
            # What is signed before the worker sees the lie waits for its owner. A receipt needs a commit
            # on the mirrors, so it shows that the worker has heard them.
            early = rig.person().submit(f"early {after}".replace(" ", "-"))["job"]
            rig.expect_work(39, rig.person(), after)
            rig.expect_job(39, f"the first job runs {after}", rig.person().wait(early), state="succeeded")
            past.expect(39, after)
            revoked.run("revoked", "--wait=2s")
    gate.open()
    rig.expect_job(39, "a running job outlasts every lie", user.wait("w0/running"), state="succeeded")
    rig.expect_unstarted(39, "no lie brings a grant back", "revoked")


def lying_about_results(rig: Rig) -> None:
    """With the worker off, mirrors serve pieces and outcomes that were altered under good checksums."""
    worker, user = rig.set_up(), rig.person()
    past = Past(rig, "altered")
    first = user.run("altered-large", f"bytes={1 << 20}")
    worker.stop()
    holding = holders(rig.relays)
    rig.expect(75, "two mirrors hold a result whose outcome was shown", len(holding) >= 2, holding)
    name = f"{rig.site.workers['w0']}/altered-large"

    def collect(seconds: int) -> tuple[Json, bytes | None]:
        return rig.person(adds=[]).fetch(name, seconds)

    for liars, relay in enumerate(holding, 1):
        for blob in blobs(relay.folder):
            alter(blob, range(1000, blob.stat().st_size - 1000, PIECE_SLOT))
        said, data = collect(90 if liars < len(holding) else 5)
        if liars < len(holding):
            rig.expect(39, "one honest mirror is enough for a result", data == past.data, said)
        else:
            rig.expect(39, "no altered piece is accepted", data is None and said["code"], said)
    for relay in rig.relays:
        relay.kill()
        _alter_entries(relay.folder, rig.site.workers["w0"])
        relay.start()
    said, data = collect(5)
    is_true = said.get("outcome_digest") in (None, first["outcome_digest"]) and data is None
    rig.expect(39, "no altered outcome is accepted", is_true, said)
    worker.start()
    past.expect(39, "from the worker, when every mirror's copy is altered")


def damage(rig: Rig) -> None:
    worker = rig.set_up()
    past = Past(rig, "damaged")
    until("every mirror to be level", lambda: worker.is_mirrored(level=True))
    worker.kill(shims=True)
    for path in [*worker.folder.glob("journal/*.log"), *blobs(worker.folder)]:
        alter(path, [path.stat().st_size // 2], b"\xff")
    worker.start()
    past.expect(50, "after damage to the worker's disk")
    until("every mirror to be level", lambda: worker.is_mirrored(level=True))
    relay = holders(rig.relays)[0]
    relay.kill()
    _alter_entries(relay.folder, rig.site.workers["w0"], b"\xff")
    for path in blobs(relay.folder):
        alter(path, [1000], b"\xff")
    relay.start()
    rig.recover()
    past.expect(50, "after damage to a mirror, and the loss of the worker's disk")


def own_mirrors(rig: Rig) -> None:
    worker = rig.set_up()
    earlier = Past(rig, "earlier")
    mirrors = [rig.serve(rig.folder / f"m{n}", "mirror", *rig.link) for n in range(3)]
    until("the mirrors' addresses", lambda: all((m.folder / "address").exists() for m in mirrors))
    addresses = {(mirror.folder / "address").read_text().strip() for mirror in mirrors}
    rig.must("mirrors", *(f"--use={address}" for address in addresses))
    until("the move", lambda: _members(worker) == addresses and worker.is_mirrored(level=True))
    until("the results to move", lambda: len(holders(mirrors)) >= 2)
    later = Past(rig, "later")
    for relay in rig.relays:
        relay.wipe()
    for relay in rig.relays:
        relay.start()
    rig.recover(*(f"--mirror={address}" for address in addresses))
    for past in (earlier, later):
        past.expect(41, "from a lab's own mirrors, when the relay and the worker lose their disks")


def rebuilt_relay(rig: Rig) -> None:
    worker, user, gate = rig.set_up(), rig.person(), rig.gate()
    past = Past(rig, "before")
    user.submit("running", f"gate={gate.param}", task="single")
    rig.await_start("running")
    for relay in rig.relays:
        relay.wipe()
    for relay in rig.relays[:2]:
        relay.start()
    gate.open()
    job = user.wait("w0/running")
    rig.expect_job(60, "a running worker goes on when two nodes come back empty", job, state="succeeded")
    past.expect(60, "on a rebuilt relay")
    rig.relays[2].start()
    until("three mirrors", lambda: worker.is_mirrored(level=True))
    until("the results to be copied", lambda: len(holders(rig.relays)) >= 2)
    rig.recover()
    past.expect(60, "on a rebuilt relay, after the loss of the worker's disk")


def new_epoch(rig: Rig) -> None:
    """The worker restarts with its disk, and every mirror has lost its own."""
    worker, user = rig.set_up(), rig.person()
    past = Past(rig, "before")
    rig.must("pause")
    user.submit("queued", task="needs-key")
    worker.kill(shims=True)
    for relay in rig.relays:
        relay.wipe()
    for daemon in [*rig.relays, worker]:
        daemon.start()
    until("the worker to serve", worker.is_mirrored)
    rig.must("resume")
    past.expect(60, "in a new epoch")
    rig.expect_job(60, "a new epoch interrupts the queue", user.wait("w0/queued"), state="interrupted")
    rig.expect_work(60, rig.person(), "in a new epoch")
    rig.expect_unstarted(60, "a new epoch starts no old request", "queued")


def retired_node(rig: Rig) -> None:
    """Both holders of a result are retired in turn, so a node that is new must come to hold it."""
    worker = rig.set_up()
    past, first = Past(rig, "before"), holders(rig.relays)
    (size,) = {blob.stat().st_size for holder in first for blob in blobs(holder.folder)}
    for n, old in enumerate(first):
        _retire(rig, old, rig.folder / f"r{3 + n}")
        copies = [[blob.stat().st_size for blob in blobs(relay.folder)] for relay in rig.relays]
        what = "two members hold a result whole once a node may be retired, and no third"
        rig.expect(41, what, sorted(copies) == [[], [size], [size]], copies)
    worker.stop()
    for relay in rig.relays:
        relay.kill()
        said, data = rig.person(adds=[]).fetch(f"{rig.site.workers['w0']}/before-large")
        rig.expect(41, "it then outlasts any one member, with the worker off", data == past.data, said)
        relay.start()
    rig.recover()
    past.expect(41, "after nodes are retired, and the worker loses its disk")


def _retire(rig: Rig, old: Daemon, place: Path) -> None:
    """As hosting.md says: the old disk goes as soon as the worker's status allows it."""
    index, (port,) = rig.relays.index(old), free_ports(1)
    url, node = f"ws://{rig.nodes[index]}", f"127.0.0.1:{port}"
    new = rig.serve(place, "relay", f"--listen={node}", *(f"--peer=ws://{peer}" for peer in rig.nodes))
    until("the new node to join", lambda: node in sealrun("relay", "status", f"--dir={old.folder}"))
    sealrun("relay", "drain", f"--dir={old.folder}")
    rig.relays[index], rig.nodes[index] = new, node
    rig.site.link.append(f"--relay=ws://{node}")
    rig.await_level()
    old.wipe()
    sealrun("relay", "forget", f"--dir={new.folder}", url)


def dead_mirrors(rig: Rig) -> None:
    worker, user = rig.set_up(), rig.person()
    past = Past(rig, "before")
    dead = [(relay.folder / "mirror" / "address").read_text().strip() for relay in rig.relays[1:]]
    for daemon in [worker, *rig.relays[1:]]:
        daemon.kill(shims=True)
    worker.start()
    rig.expect_job(41, "a start without a majority waits", user.run("early", "--wait=3s"), state="pending")
    for address in dead:
        rig.must("mirrors", f"--declare-dead={address}")
    until("the worker to serve", lambda: worker.status().get("state") == "serving")
    past.expect(41, "once two mirrors are declared dead")
    rig.expect_work(41, rig.person(), "once two mirrors are declared dead")


def _members(worker: Daemon) -> set[str]:
    mirrors = worker.status()["journal"]["mirrors"]
    return {mirror["address"] for mirror in mirrors if mirror["role"] == "member"}


def blobs(folder: Path) -> list[Path]:
    paths = (path for store in folder.rglob("blobs") for path in store.rglob("*"))
    return [path for path in paths if not path.suffix and path.is_file() and path.stat().st_size > 1 << 20]


def holders(mirrors: Iterable[Daemon]) -> list[Daemon]:
    """Those that have some large result."""
    return [mirror for mirror in mirrors if blobs(mirror.folder)]


def _alter_entries(relay: Path, worker: str, pattern: bytes = UNSEEN_BY_CRC) -> None:
    """Changes the last sealed bytes of every long record, and so no header."""
    (log,) = relay.rglob("journals/*.log")
    places = [found.start() for found in re.finditer(re.escape(from_text(worker)), log.read_bytes())]
    ends = [end - 80 for start, end in itertools.pairwise(places) if end - start > 400]
    assert ends, f"no entry to alter in {log}"
    alter(log, ends, pattern)


def alter(path: Path, places: Iterable[int], pattern: bytes = UNSEEN_BY_CRC) -> None:
    with path.open("r+b") as file:
        for place in places:
            file.seek(place)
            changed = bytes(a ^ b for a, b in zip(file.read(len(pattern)), pattern, strict=True))
            file.seek(place)
            file.write(changed)


SCENES = [
    clone,
    lying_mirrors,
    lying_about_results,
    damage,
    own_mirrors,
    rebuilt_relay,
    new_epoch,
    retired_node,
    dead_mirrors,
]

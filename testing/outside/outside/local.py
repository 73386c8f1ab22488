"""The whole check on one machine: three relay nodes behind lossy proxies, workers, users and faults."""

import random
import shutil
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path

from . import checker, counter, owner, privacy, record, stalls
from .absence import Absence
from .daemon import Daemon, free_ports, until
from .disks import small_disk
from .load import Load
from .record import Kind
from .rules import SLOTS
from .site import OWNER, CommandFailed, Site, sealrun
from .stories import MARK, Stories, new_tag
from .trials import DISK_MIB, Trials

MESSAGE_FAULTS = ["--drop=0.01", "--reorder=0.02", "--replay=0.02", "--corrupt=0.002", "--splice=0.002"]
MESSAGE_FAULTS += ["--truncate=0.002", "--hold=0.002", "--hold-ms=2000"]
# Without a delay, a claim is over before another command can meet it.
MESSAGE_FAULTS += ["--rtt-ms=20"]
USERS, REVOKED_USER, REPLACED_USER = ["u0", "u1"], "u2", "u3"
# Each of these workers and its user take no part in the load.
PACKER, STOLEN_FROM, CRAMPED, OUTLIVED = ("w3", "u4"), ("w4", "u5"), ("w5", "u6"), ("w6", "u7")
# The load goes to these and to w1, which stands alone.
FLEET = ["w0", "w2", "w7"]
SWEEP_ROWS = 400
CALM_SECONDS = 15  # Of load after the faults, in which the proxies still harm messages.
SHORT_BYTES = 2 << 30


def run(folder: Path, rate: int, rounds: int) -> checker.Report:
    with ExitStack() as stack:
        world = World(folder, stack)
        load = world.load
        with ThreadPoolExecutor(16) as pool:

            def harm_and_rest() -> None:
                with load.record.span("failing"):
                    faults = pool.submit(world.suffer, rounds)
                    steps = world.trials(lambda: not faults.done())
                    for future in [faults, *(pool.submit(world.attempt, step) for step in steps)]:
                        future.result()
                time.sleep(stalls.RECOVERY_SECONDS + CALM_SECONDS)

            harm = pool.submit(harm_and_rest)
            load.offer(rate, singles=4, largest_result=6 << 20, going=lambda: not harm.done())
            harm.result()
        load.wait = 60
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda each: each.settle(threads=24), [load, *world.side_loads]))
        world.inspect()
    starts = counter.read(record.lines(folder / "starts"))
    events = record.events(each.folder for each in [load, *world.side_loads])
    return checker.check(world.site, events, starts, never_crashed=["w2", STOLEN_FROM[0], CRAMPED[0]])


class World:
    def __init__(self, folder: Path, stack: ExitStack) -> None:
        self.folder, self._stack = folder, stack
        count, *ports = (f"127.0.0.1:{port}" for port in free_ports(7))
        nodes, fronts = ports[:3], ports[3:]
        counting = [sys.executable, "-m", "outside", "count", f"--listen={count}", f"--log={folder}/starts"]
        self._others = [self._start("counter", *counting)]
        self.relays = []
        for n, (node, front) in enumerate(zip(nodes, fronts, strict=True)):
            peers = [f"--peer=ws://{peer}" for peer in nodes if peer != node]
            self.relays.append(self._serve(f"r{n}", "relay", f"--listen={node}", *peers))
            proxy = [f"--listen={front}", f"--upstream={node}", f"--dir={folder}", *MESSAGE_FAULTS]
            seed = f"--seed={random.getrandbits(32)}"
            self._others.append(self._start(f"proxy{n}", "sealrun-lab", "proxy", *proxy, seed))
        link = [f"--relay=ws://{front}" for front in fronts]
        self.site = Site.prepare(folder / "site", link, 8, 8, count, f"slots = {SLOTS}", FLEET)
        self._may_mount = stack.enter_context(small_disk(folder / "disk", DISK_MIB))
        self._by_name: dict[str, Daemon] = {}
        for name in self.site.workers:
            place = f"disk/{name}" if name == CRAMPED[0] else name
            shutil.copytree(self.site.folder / "workers" / name, folder / place)
            self._by_name[name] = self._serve(place, "worker", "run")
        loaded = self._only("w1", *FLEET)
        self.workers = [self._by_name[name] for name in sorted(loaded.workers)]
        for name, worker in self._by_name.items():
            until("a worker to serve with three mirrors", worker.is_mirrored)
            self.site.enrol(name, worker.folder, folder / OWNER)
        self.load = Load(loaded, USERS, folder / "homes", folder / "record", 10, REVOKED_USER)
        self.side_loads: list[Load] = []
        stack.enter_context(owner.attending(self._by_name.values()))

    def trials(self, going: Callable[[], bool]) -> list[Callable[[], None]]:
        """Stories that run beside the faults."""

        def pack() -> None:
            trials = Trials(*self._apart(*PACKER))
            trials.overflow()
            trials.kill_while_packing(going)

        def cramp() -> None:
            if self._may_mount:
                trials = Trials(*self._apart(*CRAMPED))
                trials.fill_disk()
                trials.outgrow_disk()
            else:
                self.load.record.add("skipped", what="a full disk, since no tmpfs may be mounted")

        def insist() -> None:
            """The load gives these up when a fault is in the way. One of each must get through."""
            client = self.load.client(USERS[0])
            until("forgeries to have a path", partial(self.load.probes.forge, USERS[0], "w2"))
            until("a request to be left pending", Stories(client, client, self.load.sheets, 0).abandoned)

        def steal() -> None:
            Trials(*self._apart(*STOLEN_FROM)).steal(going)

        pry = partial(privacy.pry, self.load, REPLACED_USER, "w2", self.folder / "w2", going)
        return [pack, cramp, insist, pry, steal, lambda: Absence(*self._apart(*OUTLIVED)).outlive(going)]

    def attempt(self, story: Callable[[], None]) -> None:
        """A story that gets stuck fails the check, and the rest of the record is still judged."""
        try:
            story()
        except CommandFailed as error:
            self._violation("3 ends", f"a story got stuck: {error}")

    def suffer(self, rounds: int) -> None:
        """Every kind of fault, with one lost disk at a time. Worker w2 is paused, but never crashes."""
        outcast = self.load.client(REVOKED_USER)
        until("a user to add a worker", partial(outcast.add, "w0"))
        served = {(REVOKED_USER, worker) for worker in ("w0", "w2")}
        until("that user's own client to have run a job", lambda: served <= self.load.probes.replayed)
        try_again = partial(Stories(outcast, outcast, self.load.sheets, 0).revoked, "w0")
        for turn in range(rounds):
            old, lost = self.workers[:2] if turn % 2 == 0 else self.workers[1::-1]
            first, second, third = random.sample(self.relays, 3)
            time.sleep(2)
            old.back_up()
            if turn == 0:
                # After the backup, so that the rollback could bring the grant back.
                sealrun("worker", "revoke", "--dir", old.folder, REVOKED_USER)
            self._outage("kill a worker", lost)
            with self._fault("pause a relay node"):
                first.pause(2)
            self._outage("kill a worker and a relay node", old, second)
            self._lose_disk("roll a worker back", old, old.roll_back)
            self._lose_disk("wipe and recover a worker", lost, partial(self._recover, lost))
            self._leave_and_recover(self.workers[3])
            third.back_up()
            with self._fault("pause a worker"):
                self.workers[2].pause(2)
            self._lose_disk("roll a relay node back", third, third.roll_back)
            self._outage("kill every relay node", *self.relays)
            self._lose_disk("wipe a relay node", first, first.wipe)
            self._outage("kill a worker", old)
            self._strike_sweeps(lost)
            self._strand_queue(old)
            self._switch_off(lost)
            self._strand_outcomes(old, wipe=turn % 2 == 1)
            self._await_mirrors()
            try_again()
            until("a revoked user's answer", partial(self.load.probes.use_old_grant, REVOKED_USER, "w0"))

    def inspect(self) -> None:
        for name, worker in self._by_name.items():
            self.load.record.add("crashes", of=name, times=worker.crashes)
        for daemon in [*self.relays, *self._by_name.values(), *self._others]:
            if daemon.process.poll() is not None:
                self._violation("6 never lost", f"{daemon.folder.name} stopped by itself")
        for relay in self.relays:
            relay.kill()
            for path in [relay.log, *relay.folder.rglob("*")]:
                if path.is_file() and MARK.encode() in path.read_bytes():
                    self._violation("15 the relay cannot read", f"{path} holds plain text")

    def _outage(self, name: str, *daemons: Daemon) -> None:
        with self._fault(name):
            for daemon in daemons:
                daemon.kill()
            time.sleep(random.random())
            for daemon in daemons:
                daemon.start()

    def _strike_sweeps(self, worker: Daemon) -> None:
        """Kills a worker amid short `require_key` jobs, and the relay for long enough to pace a backlog."""
        patient, guarded = self.load.client(USERS[0]), new_tag()
        patient.wait = 60
        until("a user to add the workers", lambda: all(map(patient.add, patient.site.workers)))
        sweep = partial(Stories(patient, patient, self.load.sheets, 0).sweep, rows=SWEEP_ROWS)
        with ThreadPoolExecutor() as pool, (self.folder / "starts").open() as starts:
            sweeps = [pool.submit(sweep, guarded, Kind.GUARDED, worker.folder.name, "needs-key")]
            seen = 0
            while seen < SWEEP_ROWS // 8 and not sweeps[0].done():
                time.sleep(0.002)
                seen += starts.read().count(guarded)
            self.load.record.add("fault", name="kill a worker and every relay node, under sweeps")
            for daemon in [worker, *self.relays]:
                daemon.kill()
            sweeps.append(pool.submit(sweep, new_tag(), Kind.BACKLOG, "w2", "effect"))
            time.sleep(1)
            for daemon in [worker, *self.relays]:
                daemon.start()
        for future in sweeps:
            future.result()

    def _strand_queue(self, worker: Daemon) -> None:
        """A reagent's job gets its turn while the relay is down, and then the worker dies."""
        self._await_mirrors()
        absence = Absence(self.load, worker, self.folder / "starts")
        with absence.amid_queue() as finish, self._fault("kill every relay node, then a worker with a queue"):
            for relay in self.relays:
                relay.kill()
            finish()
            # A start that cannot commit is taken back after 2 s. A status shows that the worker ran since.
            time.sleep(4)
            until("a worker's status", lambda: bool(worker.status()))
            worker.kill()
            for daemon in [*self.relays, worker]:
                daemon.start()

    def _switch_off(self, worker: Daemon) -> None:
        """Users collect from the mirrors, after a worker's clean stop and after the loss of its disk."""
        self._await_mirrors()
        absence = Absence(self.load, worker, self.folder / "starts")
        off = partial(self.load.record.span, "off", of=absence.name)
        earlier = absence.finish_some()
        with absence.amid_sweep() as ask, self._fault("kill a worker, collect its results, and wipe it"):
            worker.kill(shims=True)
            self.load.record.add("lost disk", of=absence.name)
            with off():
                ask()
                absence.collect(earlier)
            self._recover(worker)
            worker.start()
        self._await_mirrors()
        latest = absence.finish_some()
        with self._fault("stop a worker, and collect its results"):
            worker.stop()
            with off():
                absence.collect(earlier + latest)
            worker.start()

    def _leave_and_recover(self, worker: Daemon) -> None:
        """A fleet's worker loses its disk amid the races for keys, and requests are left for it meanwhile."""
        desk = self.load.client(USERS[0])
        desk.wait = 60
        until("a user to have a worker's card", lambda: desk.add(worker.folder.name))
        leave = partial(Stories(desk, desk, self.load.sheets, 0).left, worker.folder.name)

        def meanwhile() -> None:
            with ThreadPoolExecutor() as pool:
                if not all(pool.map(lambda _: leave(), range(6))):
                    self._violation("84 left", "a request could not be left for a worker that is off")
            self._recover(worker)

        self._lose_disk("leave requests for a fleet's worker, and wipe it", worker, meanwhile)

    def _strand_outcomes(self, worker: Daemon, wipe: bool) -> None:
        """Outcomes reach one node, with their clients. The other two mirrors then replace them."""
        self._await_mirrors()
        absence = Absence(self.load, worker, self.folder / "starts")
        witness, *majority = random.sample(self.relays, 3)
        if not wipe:
            worker.back_up()
        with (
            absence.amid_runs() as (finish, ask),
            self._fault("strand outcomes on one mirror, and lose their disk"),
        ):
            for relay in majority:
                relay.kill()
            with self.load.record.span("no majority"):
                time.sleep(3)  # For the worker and the clients to move to the witness.
                finish()
                time.sleep(1.5)  # For an outcome that should not be shown.
                worker.kill(shims=True)
                self.load.record.add("lost disk", of=absence.name)
                ask()
                witness.kill()
            for relay in majority:
                relay.start()
            with worker.giving_up_silent_mirrors():
                self._recover(worker) if wipe else worker.roll_back()
                worker.start()
                until("a worker to serve with two mirrors", partial(worker.is_mirrored, 2))
            witness.start()
            worker.take_back_mirrors()

    def _apart(self, worker: str, user: str) -> tuple[Load, Daemon, Path]:
        load = Load(self._only(worker), [user], self.folder / "homes", self.folder / f"record-{user}", 60)
        self.side_loads.append(load)
        return load, self._by_name[worker], self.folder / "starts"

    def _only(self, *workers: str) -> Site:
        return replace(self.site, workers={name: self.site.workers[name] for name in workers})

    def _lose_disk(self, name: str, daemon: Daemon, lose: Callable[[], None]) -> None:
        self._await_mirrors()
        with self._fault(name):
            daemon.kill()
            self.load.record.add("lost disk", of=daemon.folder.name)
            lose()
            daemon.start()

    def _recover(self, worker: Daemon) -> None:
        worker.wipe()
        sealrun("worker", "recover", "--dir", worker.folder, worker.folder.name, home=self.folder / OWNER)

    def _await_mirrors(self) -> None:
        until("every worker to serve with three mirrors", lambda: all(w.is_mirrored() for w in self.workers))

    @contextmanager
    def _fault(self, name: str) -> Iterator[None]:
        print(time.strftime("%X"), name, file=sys.stderr)
        self.load.record.add("fault", name=name)
        yield
        if shutil.disk_usage(self.folder).free < SHORT_BYTES:
            self.load.record.add("warning", what="the disk was nearly full, so work may have waited for room")
        time.sleep(1 + random.random())

    def _violation(self, promise: str, detail: str) -> None:
        self.load.record.add("violation", promise=promise, detail=detail)

    def _serve(self, name: str, *args: str) -> Daemon:
        return self._start(name, "sealrun", *args, f"--dir={self.folder / name}")

    def _start(self, name: str, *command: str) -> Daemon:
        daemon = Daemon(list(command), self.folder / name, self.folder / f"{Path(name).name}.log")
        daemon.start()
        self._stack.callback(daemon.kill)
        return daemon

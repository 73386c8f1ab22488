"""What goes wrong. Several faults overlap, but a disk is lost only once the last loss is repaired."""

import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from .lab import STEADY, TIGHT, Lab, until
from .machines import Machine

Fault = Callable[[Machine], None]


class Faults:
    def __init__(self, lab: Lab, is_over: threading.Event) -> None:
        self.lab, self.is_over = lab, is_over
        self.is_repairing = threading.Event()
        self._emptied: str | None = None  # The last machine to lose its disk, until that is repaired.

    def strike(self, fault: Fault, machine: Machine) -> None:
        if machine.busy.acquire(timeout=0.1):
            began = time.time()
            try:
                fault(machine)
            finally:
                self.lab.notes.add("fault", what=fault.__name__, of=machine.name, began=began)
                machine.busy.release()

    def at_random(self, gap: float) -> None:
        lab = self.lab
        while not self.is_over.wait(random.expovariate(1 / gap)):
            machine = random.choice([*lab.daemons, *lab.nodes, lab.laptop, *self._busiest() * 10])
            faults = [self.kill, self.kill, self.stop, self.flap, self.pause, self.cut, self.cut]
            if machine is lab.laptop:
                faults = [self.power, self.cut]
            elif machine.name not in STEADY:
                faults += [self.power] * 4 + [self.blackout if machine.port else self.crash]
            if not self.is_repairing.is_set():
                self.strike(random.choice(faults), machine)

    def at_trees(self) -> None:
        """Strikes a worker just as a tree's folder has holes, or else while the tree is sealed."""
        groups = {str(worker.group): worker for worker in self.lab.workers.values()}
        places: dict[str, Machine] = {}
        with self.lab.counter.open() as counter:
            while not self.is_over.wait(0.02):
                ended = None
                for words in map(str.split, counter.readlines()):
                    if words[0] == "START" and words[-1] in groups:
                        places[words[1]] = groups[words[-1]]
                    elif words[0] == "END" and "," in words[-1]:
                        ended = places.get(words[1])
                if ended and random.random() < 0.5 and not self.is_repairing.is_set():
                    self.strike(self.amid_tree, ended)
                    self.is_over.wait(2)

    def at_disks(self, gap: float) -> None:
        """No fault or story begins until the repairs are done, since copies lag for as long as load lasts."""
        lab = self.lab
        while not self.is_over.wait(gap * random.uniform(0.5, 1.5)):
            self.is_repairing.set()
            is_repaired = self.await_repairs(lambda: self.is_over.is_set() or lab.is_repaired(), 40)
            self.is_repairing.clear()
            machine = random.choice([each for each in lab.daemons + lab.nodes if each.name not in STEADY])
            may_restore = not machine.port and machine.name != TIGHT and random.random() < 0.5
            if is_repaired and not self.is_over.wait(random.uniform(1, 3)):
                self.strike(self.restore if may_restore else self.wipe, machine)

    def await_repairs(self, are_done: Callable[[], bool], seconds: float) -> bool:
        """If one of three hosts is empty and another has rebooted, the manual asks for a person's word."""
        lab, end = self.lab, time.monotonic() + seconds
        is_late = len(lab.hosts) > 1 and self._emptied in lab.hosts and not until(are_done, 25)
        if is_late and lab.call(lab.admin, "fleet", "coordinator", "--wait=5s")[0]:
            lab.notes.add("fault", what="vouch", of=self._emptied)
            for host in [lab.workers[name] for name in lab.hosts if name != self._emptied]:
                lab.must(lab.admin, "mirror", "vouch", f"--dir={host.folder}/pools/mirror")
        is_done = until(are_done, end - time.monotonic())
        if is_done and not self.is_over.is_set():
            self._emptied = None
        return is_done

    def attend(self) -> None:
        """Restarts what exits, as systemd would, and resumes a task that a lost run has paused."""
        lab = self.lab
        while not time.sleep(1):  # type: ignore[func-returns-value]
            for machine in lab.daemons:
                if machine.process and machine.process.poll() is not None and machine.busy.acquire(False):
                    if machine.process and (code := machine.process.poll()) is not None:
                        lab.notes.add("exit", of=machine.name, code=code, log=machine.log.read_text()[-600:])
                        machine.start()
                    machine.busy.release()
            for worker in [worker for worker in lab.workers.values() if not worker.busy.locked()]:
                for pause in lab.status(worker).get("pauses") or []:
                    if pause.get("task") and not pause.get("waiting_for"):
                        lab.notes.add("resumed", of=worker.name, pause=pause)
                        lab.call(lab.admin, "worker", "resume", pause["id"], f"--dir={worker.folder}")

    def kill(self, machine: Machine) -> None:
        machine.end()
        self._restart(machine)

    def stop(self, machine: Machine) -> None:
        machine.end(signal.SIGTERM)
        self._restart(machine)

    def flap(self, machine: Machine) -> None:
        for _ in range(random.randint(3, 8)):
            machine.end()
            machine.start()
            time.sleep(0.02 * 60 ** random.random())

    def pause(self, machine: Machine) -> None:
        machine.signal_all(signal.SIGSTOP)
        self._linger()
        machine.signal_all(signal.SIGCONT)

    def cut(self, machine: Machine) -> None:
        self.lab.network.cut(machine, wholly=random.random() < 0.4)
        self._linger()
        self.lab.network.heal(machine)

    def crash(self, machine: Machine) -> None:
        self._note_crash(machine)
        machine.halt()
        self._restart(machine)

    def power(self, machine: Machine) -> None:
        if machine is self.lab.laptop:
            with self.lab.laptop_is_changing:
                return machine.cut_power()
        self._note_crash(machine)
        machine.cut_power()
        self._restart(machine)

    def blackout(self, machine: Machine) -> None:
        """Every node loses power at once, and perhaps the workers too."""
        others = random.choice([self.lab.nodes, self.lab.daemons])
        others = [each for each in others if each is not machine and each.name not in STEADY]
        with ThreadPoolExecutor(len(others)) as pool:
            struck = pool.map(lambda other: self.strike(self.power, other), others)
            self.power(machine)
            list(struck)

    def amid_tree(self, machine: Machine) -> None:
        end, has_holes = time.monotonic() + random.choice([random.random(), 4]), False
        while time.monotonic() < end and not has_holes:
            time.sleep(0.003)
            has_holes = machine.has_holes()
        if has_holes and machine.process:
            time.sleep(random.choice([0, random.random() / 10]))
            machine.process.send_signal(signal.SIGSTOP)
            self.lab.notes.add("holes", of=machine.name)
        (self.kill if machine.name in STEADY else random.choice([self.kill, self.power]))(machine)

    def wipe(self, machine: Machine) -> None:
        self._note_crash(machine)
        machine.wipe()
        self._emptied = machine.name
        recover = ["worker", "recover", f"--dir={machine.folder}", self.lab.addresses.get(machine.name)]
        for _ in range(0 if machine.port else 8):
            if not self.lab.call(self.lab.admin, *recover)[0]:
                break
            shutil.rmtree(machine.folder, ignore_errors=True)
            time.sleep(2)
        machine.start()

    def restore(self, machine: Machine) -> None:
        """The worker's folder goes back a few seconds. Its run folder stays, and so do its jobs."""
        backup = machine.disk / "backup"
        machine.signal_all(signal.SIGSTOP)
        subprocess.run(["cp", "-a", "--sparse=always", machine.folder, backup], stderr=subprocess.DEVNULL)
        machine.signal_all(signal.SIGCONT)
        time.sleep(random.uniform(1, 6))
        self._note_crash(machine)
        machine.end()
        shutil.rmtree(machine.folder)
        backup.rename(machine.folder)
        subprocess.run(["sync", "-f", machine.folder])
        self._restart(machine)

    def _busiest(self) -> list[Machine]:
        """The worker that has started a job last, if that was just now."""
        with self.lab.counter.open("rb") as counter:
            counter.seek(max(0, self.lab.counter.stat().st_size - 1000))
            last = [line.split()[-1].decode() for line in counter if line.startswith(b"START")][-1:]
        return [worker for worker in self.lab.workers.values() if str(worker.group) in last]

    def _note_crash(self, machine: Machine) -> None:
        self.lab.notes.add("crash", of=machine.name)

    def _restart(self, machine: Machine) -> None:
        self._linger()
        machine.start()

    def _linger(self) -> None:
        self.is_over.wait(random.choices([0, 0.5, 2, 5, 14], [3, 4, 4, 2, 1])[0] * random.uniform(0.7, 1.3))

"""Machines on one host. Each has an ext4 on a loop device, a boot ID, and a group that marks its packets."""

import glob
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import uuid
from contextlib import suppress
from pathlib import Path
from typing import Any

from .. import own_disk

WITH_BOOT_ID = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
PROXY_PORTS = 100  # A node's proxy listens this far above it.


def shell(script: str, text: str | None = None) -> str:
    done = subprocess.run(["sh", "-ec", script], input=text, capture_output=True, text=True)
    assert not done.returncode, (script, done.stderr)
    return done.stdout


class Machine:
    def __init__(self, top: Path, name: str, group: int, port: int = 0) -> None:
        self.name, self.group, self.port = name, group, port
        self.disk, self._image, self._boot = (top / part / name for part in ("disks", "images", "boots"))
        self.folder, self.log, self._memory = self.disk / "d", top / "logs" / name, Path("/dev/shm") / name
        self.busy = threading.Lock()  # Held by whoever harms it.
        self.arguments: list[str] = []
        self.process: subprocess.Popen[bytes] | None = None
        self.disk.mkdir(parents=True)
        shell(f"truncate -s 8G {self._image}; mkfs.ext4 -q -m0 -J size=32 -N 200000 {self._image}")
        self._boot_up()

    def spawn(self, command: list[str], home: Path | None = None, **options: Any) -> subprocess.Popen[bytes]:
        env = {**os.environ, "SEALRUN_HOME": str(home or "/none"), "SEALRUN_RUNTIME_DIR": str(self._memory)}
        booted = ["unshare", "--mount", "--propagation=slave", "sh", "-c", WITH_BOOT_ID, str(self._boot)]
        grouped = ["setpriv", f"--regid={self.group}", "--clear-groups"]
        return subprocess.Popen([*grouped, *booted, *command], env=env, stdin=subprocess.DEVNULL, **options)

    def start(self) -> None:
        with self.log.open("ab") as log:
            command = ["sealrun", *self.arguments, f"--dir={self.folder}"]
            self.process = self.spawn(command, stdout=log, stderr=log)

    def end(self, how: signal.Signals = signal.SIGKILL) -> None:
        """Its daemon alone."""
        process, self.process = self.process, None
        if process:
            process.send_signal(how)
            with suppress(subprocess.TimeoutExpired):
                process.wait(30)
            process.kill()
            process.wait()

    def signal_all(self, how: signal.Signals) -> None:
        """This PID namespace has no processes but the tempest's."""
        for _ in range(200 if how == signal.SIGKILL else 2):
            found = False
            for entry in filter(str.isdigit, os.listdir("/proc")):
                with suppress(OSError):
                    status = Path("/proc", entry, "status").read_text()
                    if f"\nGid:\t{self.group}\t" in status and "\nState:\tZ" not in status:
                        found = True
                        os.kill(int(entry), how)
            if not found:
                return
            time.sleep(0.01)

    def halt(self) -> None:
        self.signal_all(signal.SIGSTOP)
        self.end()
        self.signal_all(signal.SIGKILL)

    def cut_power(self) -> None:
        self.signal_all(signal.SIGSTOP)
        own_disk.shut_down(self.disk, self._image.parent)
        self.halt()
        # A sandbox may still hold the old mount, whose last writes must not reach the new one.
        image = self._image
        shell(f"umount -l {self.disk}; cp --sparse=always {image} {image}.new; truncate -s 0 {image}")
        image.with_suffix(".new").replace(image)
        self._boot_up()

    def wipe(self) -> None:
        self.halt()
        for folder in self.disk.glob("d*"):
            shutil.rmtree(folder)

    def has_holes(self) -> bool:
        """Whether a job's folder is marked as hollow. Unlike a path's, this glob lets folders vanish."""
        return bool(glob.glob(f"{self.disk}/d.jobs*/jobs/*/has-holes-*"))

    def _boot_up(self) -> None:
        shutil.rmtree(self._memory, ignore_errors=True)
        self._memory.mkdir(exist_ok=True)
        self._boot.write_text(f"{uuid.uuid4()}\n")
        shell(f"mount -o loop,discard,noinit_itable {self._image} {self.disk}")


class Network:
    def __init__(self, machines: list[Machine]) -> None:
        self._machines, self._lock = machines, threading.Lock()
        self._cuts: dict[str, list[str]] = {}
        self._apply()

    def cut(self, one: Machine, wholly: bool) -> None:
        """From everybody, or else from some, and perhaps one way."""
        others = [each for each in self._machines if each is not one and (each.port or one.port)]
        ways = "io" if wholly else random.choice(["io", "io", "i", "o"])
        how = "drop" if wholly else random.choice(["drop", "drop", "reject with tcp reset"])
        rules = []
        for other in others if wholly else random.sample(others, random.randint(1, len(others))):
            for sender, receiver in ((one, other) if way == "o" else (other, one) for way in ways):
                for node, side, caller in ((receiver, "dport", sender), (sender, "sport", receiver)):
                    if node.port:
                        ports = f"{{ {node.port}, {node.port + PROXY_PORTS} }}"
                        rules.append(f"ct mark {caller.group} tcp {side} {ports} {how}")
        self._cuts[one.name] = rules
        self._apply()

    def heal(self, one: Machine) -> None:
        del self._cuts[one.name]
        self._apply()

    def _apply(self) -> None:
        with self._lock:
            groups = (machine.group for machine in self._machines)
            marks = [f"ct mark 0 ct direction original meta skgid {g} ct mark set {g}" for g in groups]
            cuts = [rule for rules in list(self._cuts.values()) for rule in rules]
            lines = ["flush ruleset", "table inet t {"]
            for hook, rules in (("output", marks), ("input", cuts)):
                lines += [f"chain {hook}s {{", f"type filter hook {hook} priority 0", *rules, "}"]
            shell("nft -f -", "\n".join([*lines, "}\n"]))

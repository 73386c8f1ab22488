"""Three nodes, a fleet with two pools, and people, whose every command is recorded."""

import itertools
import json
import random
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from .machines import PROXY_PORTS, Machine, Network, shell
from .notes import Json, Notes

HERE = Path(__file__).resolve().parent
WORKERS = [f"w{number}" for number in range(8)]
# These are killed, paused and cut off, but keep their shims and disks, so nothing excuses `interrupted`.
STEADY = ["w5", "w6"]
TIGHT, TIGHT_MIB = "w7", 500
POOLS = {"cpu": ["w1", "w3", "w4"], "sure": STEADY}
PEOPLE = ["ada", "bob", "cy"]
NOISE = "--drop=0.005 --reorder=0.03 --replay=0.02 --corrupt=0.001 --splice=0.001 --rtt-ms=20"
PARAMS = """params.tag.type = "string"
params.lines = { type = "int", default = 1 }
params.files = { type = "int", default = 1 }
params.seconds = { type = "string", default = "0" }
params.flaky = { type = "int", default = 0 }
params.input = { type = "file", optional = true }
"""


@dataclass(frozen=True)
class Home:
    user: str
    path: Path
    machine: Machine


def until(condition: Callable[[], object], seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not (holds := bool(condition())) and time.monotonic() < end:
        time.sleep(0.3)
    return holds


class Lab:
    def __init__(self, top: Path, hosts: int) -> None:
        self.top, self.hosts, self.notes, self.counter = top, WORKERS[:hosts], Notes(top), top / "starts"
        self.numbers, self.is_rough = itertools.count(1), False
        self.counter.touch()
        for part in ("images", "boots", "logs", "files"):
            (top / part).mkdir(exist_ok=True)
        groups = itertools.count(5000)
        self.nodes = [Machine(top, f"n{n}", next(groups), 7400 + n) for n in range(3)]
        self.workers = {name: Machine(top, name, next(groups)) for name in WORKERS}
        self.desk, self.laptop = (Machine(top, name, next(groups)) for name in ("desk", "laptop"))
        self.daemons = [*self.nodes, *self.workers.values()]
        self.network = Network([*self.daemons, self.desk, self.laptop])
        self.laptop_is_changing = threading.Lock()
        self.admin = Home("admin", self.desk.disk / "admin", self.desk)
        self.addresses: dict[str, str] = {}
        self.has_proxies = bool(shutil.which("sealrun-lab"))
        self._start_nodes()
        self._start_fleet()
        self.homes = {user: self._join(user) for user in PEOPLE}
        shell(f"sync -f {top}/disks/*")

    def spawn(self, home: Home, command: list[str]) -> subprocess.Popen[bytes]:
        with self.laptop_is_changing if home.machine is self.laptop else threading.Lock():
            return home.machine.spawn(command, home.path, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def finish(self, process: subprocess.Popen[bytes], shaky: bool, limit: float) -> tuple[str, str]:
        """In rough times, a shaky command may be killed."""
        is_hit = shaky and self.is_rough and random.random() < 0.15
        try:
            streams = process.communicate(timeout=0.02 * 150 ** random.random() if is_hit else limit)
        except subprocess.TimeoutExpired:
            process.kill()
            streams = process.communicate()
            self.notes.add("killed" if is_hit else "hung", command=process.args)
        return streams[0].decode(errors="replace"), streams[1].decode(errors="replace")

    def call(self, home: Home, *words: object, shaky: bool = False) -> tuple[int, list[Json]]:
        began, arguments = time.time(), [str(word) for word in words]
        process = self.spawn(home, ["sealrun", *arguments, "--json"])
        out, errors = self.finish(process, shaky, 240)
        said: list[Json] = []
        for line in out.splitlines():
            with suppress(ValueError):
                value = json.loads(line)
                said += value if isinstance(value, list) else [value]
        code = process.returncode
        self.notes.add("command", home=home.path.name, words=arguments[:14], began=began, code=code,
                       errors=errors[-300:] if code else "")  # fmt: skip
        return code, said

    def must(self, home: Home, *words: object) -> str:
        process = self.spawn(home, ["sealrun", *map(str, words)])
        out, errors = self.finish(process, False, 150)
        assert not process.returncode, (words, process.returncode, out, errors)
        return out.strip()

    def status(self, machine: Machine) -> Json:
        command = ["sealrun", "relay" if machine.port else "worker", "status", f"--dir={machine.folder}"]
        with suppress(ValueError, subprocess.TimeoutExpired):
            said = json.loads(subprocess.run([*command, "--json"], capture_output=True, timeout=5).stdout)
            return {} if "error" in said else dict(said)
        return {}

    def is_repaired(self) -> bool:
        """What the manual asks for before another disk may go."""

        def is_whole(status: Json) -> bool:
            mirrors = status.get("journal", {}).get("mirrors", [])
            level = [(m["role"], m["state"]) == ("member", "answering") and m["lag"] < 30 for m in mirrors]
            return status.get("state") == "serving" and not status["short_of_copies"] and level == [True] * 3

        return (
            all(self.status(node).get("all_clear") for node in self.nodes)
            and all(is_whole(self.status(worker)) for worker in self.workers.values())
            and self._are_hosts_ready()
        )

    def new_home(self, first: Home, machine: Machine, lossy: bool = False) -> Home:
        """Another machine of that person's, which has no record of any job."""
        home = Home(first.user, machine.disk / f"{first.user}{next(self.numbers)}", machine)
        home.path.mkdir(mode=0o700)
        shutil.copy2(first.path / "identity", home.path)
        shutil.copytree(first.path / "fleets", home.path / "fleets")
        self.must(home, "init", *self._link(lossy))
        for name in [*WORKERS, *POOLS]:
            self.must(home, "add", name, self.addresses[name])
        return home

    def _are_hosts_ready(self) -> bool:
        if len(self.hosts) == 1:
            return True
        said = self.call(self.admin, "fleet", "coordinator", "--wait=3s")[1]
        return sum(host["ready"] for each in said for host in each.get("hosts") or []) == len(self.hosts)

    def _link(self, lossy: bool = False) -> list[str]:
        ports = [node.port + PROXY_PORTS * (lossy and self.has_proxies) for node in self.nodes]
        return [f"--relay=ws://127.0.0.1:{port}" for port in ports]

    def _start_nodes(self) -> None:
        for node in self.nodes:
            peers = [f"--peer=ws://127.0.0.1:{peer.port}" for peer in self.nodes if peer is not node]
            node.arguments = ["relay", f"--listen=127.0.0.1:{node.port}", "--threads=2", *peers]
            node.start()
            if self.has_proxies:
                route = [f"--listen=127.0.0.1:{node.port + PROXY_PORTS}", f"--upstream=127.0.0.1:{node.port}"]
                proxy = ["sealrun-lab", "proxy", *route, f"--dir={self.top}/files", *NOISE.split()]
                subprocess.Popen(proxy, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        assert until(lambda: all(map(self.status, self.nodes)), 60)

    def _start_fleet(self) -> None:
        self.must(self.admin, "init", *self._link())
        self.must(self.admin, "fleet", "init", "core")
        for name, worker in self.workers.items():
            ticket = self.must(self.admin, "fleet", "enrol", name)
            nobody = Home("", self.desk.disk / "nobody", worker)
            self.must(nobody, "worker", "init", f"--dir={worker.folder}", "--fleet", ticket)
            settings = (worker.folder / "worker.toml").read_text()
            if name in ("w4", "w6") and self.has_proxies:
                settings = settings.replace("127.0.0.1:74", "127.0.0.1:75")
            (worker.folder / "worker.toml").write_text(settings + self._tasks())
            worker.arguments = ["worker", "run"]
            worker.start()
            assert until(lambda: self.status(worker).get("state") == "serving", 90)  # noqa: B023
            self.must(self.admin, "fleet", "coordinator", "--wait=60s")
        if len(self.hosts) > 1:
            self.must(self.admin, "fleet", "coordinator", *self.hosts, "--wait=120s")
        for pool, members in POOLS.items():
            self.must(self.admin, "fleet", "pool", pool, *members)
        disk = self.workers[TIGHT].disk
        shell(f"fallocate -l {shutil.disk_usage(disk).free - (TIGHT_MIB << 20)} {disk}/filler")

    def _tasks(self) -> str:
        """A pool's members must define a task alike, so a task tells its machine by its group."""
        quick = [f"{HERE}/quick", str(self.counter), "{tag}", "{lines}", "{files}", "{seconds}", "{flaky}"]
        tree = [sys.executable, "-IS", f"{HERE}/work.py", "{tag}", "{lines}", "{seconds}"]
        function = f'python = "work:call"\ninterpreter = "{sys.executable}"\nenv.PYTHONPATH = "{HERE}"'
        command = f"command = {[*quick, '{input}']!r}"
        tasks = {
            "quick": command,
            "flaky": command,
            "reagent": f'{command}\nrequire_key = true\nreserve = "1MiB"',
            "function": function,
            "assay": f'{function}\nrequire_key = true\nreserve = "1MiB"',
            "tree": f"command = {tree!r}",
        }
        common = f'env.COUNTER = "{self.counter}"\n{PARAMS}'
        return "".join(f"\n[tasks.{task}]\n{lines}\n{common}" for task, lines in tasks.items())

    def _join(self, user: str) -> list[Home]:
        first = Home(user, self.desk.disk / user, self.desk)
        self.must(first, "join", self.must(self.admin, "fleet", "invite", user))

        def knows_all() -> bool:
            self.addresses |= {each["name"]: each["address"] for each in self.call(first, "workers")[1]}
            return len(self.addresses) >= len(WORKERS) + len(POOLS)

        assert until(knows_all, 60), self.addresses
        homes = [first, self.new_home(first, self.laptop), self.new_home(first, self.laptop, lossy=True)]

        def learn(home: Home, name: str) -> None:
            assert until(lambda: "quick" in str(self.call(home, "tasks", name)[1]), 60), name

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda pair: learn(*pair), itertools.product(homes, self.addresses)))
        return homes

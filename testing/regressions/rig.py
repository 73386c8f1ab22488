"""A black-box rig: real processes on loopback, driven only through the command line."""

import asyncio
import collections
import contextlib
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

BINARY = Path(os.environ.get("SEALRUN_BIN", "target/release/sealrun")).resolve()

TASK = """#!/bin/sh
# usage: task COUNTER TAG SECONDS BYTES EXIT
echo "$2" >> "$1"
echo $$ > "$1.$2.pid"
if [ "$3" = held ]; then
  while [ -e "$1" ] && [ ! -e "$1.$2.go" ]; do sleep 0.05; done
else
  sleep "$3"
fi
if [ "$4" -gt 0 ]; then
  head -c "$4" /dev/urandom | tee "$SEALRUN_OUT/data.bin" | md5sum > "$1.$2.md5"
fi
echo "done $2"
exit "$5"
"""


def as_a_set(args):
    """With CANCELS=sets, a cancel of one job names it twice, and so goes as a set. CANCELS=queued adds --queued."""
    way = os.environ.get("CANCELS")
    if not way or args[:1] != ("cancel",) or "--queued" in args:
        return args
    return (*args, "--queued") if way == "queued" else (*args[:2], *args[1:])


def list_unless_gone(folder):
    try:
        return os.scandir(folder)
    except FileNotFoundError:
        return contextlib.nullcontext([])


# Before Python 3.12, `glob` fails if a folder vanishes under it, as those of a running worker do.
Path._scandir = list_unless_gone


def need(holds, what):
    if not holds:
        sys.exit(what)


class SetUpMissed(Exception):
    """Timing gave another situation than the one to be tested, and nothing has been judged yet."""


def expect_set_up(holds, what):
    if not holds:
        raise SetUpMissed(what)


def until(check, what, seconds=30):
    end = time.monotonic() + seconds
    while not check():
        need(time.monotonic() < end, f"timed out: {what}")
        time.sleep(0.05)


def copy_live(*command, cwd=None):
    """Runs `rsync` or `cp -aT` on a folder that is in use, and again if a file vanished under it."""

    def is_copied():
        env = os.environ | {"LC_ALL": "C"}
        done = subprocess.run(command, cwd=cwd, env=env, capture_output=True, text=True)
        has_vanished = "vanished" in done.stderr or "No such file" in done.stderr
        need(not done.returncode or has_vanished, f"{command[0]} exited {done.returncode}: {done.stderr}")
        return not done.returncode

    until(is_copied, " ".join(map(str, command)))


def mount_over(source, system_file):
    """Only in the mount namespace that run.py gives each script, or the whole machine would see it."""
    own = os.readlink("/proc/self/ns/mnt")
    need(os.environ.get("RUNNERS_MOUNTS", own) != own, f"{system_file} is the machine's own: use run.py")
    subprocess.run(["mount", "--bind", source, system_file], check=True)


def outrank_other_scripts():
    """For a script that times the product, and must not time its neighbours' use of the cores."""
    os.nice(-15)
    # Where Linux shares the cores out by session, a process's own value counts only within that: see sched(7).
    with contextlib.suppress(FileNotFoundError):
        Path("/proc/self/autogroup").write_text("-15")


# Below those that Linux gives out, so that no socket takes one while its node is down.
UNGIVEN_PORTS = random.SystemRandom().sample(range(20000, 30000), 10000)


def free_port():
    """Never one twice, since two clusters of a script would then join each other."""
    while True:
        with socket.socket() as probe, contextlib.suppress(OSError):
            # A child that another thread is just starting keeps the probe open a little longer.
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            probe.bind(("127.0.0.1", port := UNGIVEN_PORTS.pop()))
            return port


def run_case(case):
    for _ in range(2):
        try:
            return case()
        except SetUpMissed as missed:
            print(f"setting up again: {missed}", flush=True)
    return case()


def main(module):
    """Runs a module's `case_…` functions, or those that the command line names."""
    names = sys.argv[1:] or [name[5:] for name in module if name.startswith("case_")]
    short = []
    for name in names:
        try:
            said = f"holds: {run_case(module['case_' + name]) or ''}"
        except (SystemExit, Exception) as error:
            short.append(name)
            said = f"FALLS SHORT: {error}"
        print(f"{name}: {said}", flush=True)
    if len(names) > 1:
        print(f"{len(names) - len(short)} of {len(names)} hold", *short, sep="; ")
    sys.exit(bool(short))


class Line:
    """One party's line to every node: a round trip, a rate each way, and a count of the bytes."""

    def __init__(self, rig, rtt_s=0.0, bytes_per_s=0):
        self.rtt_s, self.bytes_per_s, self.is_cut = rtt_s, bytes_per_s, False
        self.sent, self.free_at = collections.Counter(), collections.Counter()
        doors = {socket.create_server(("127.0.0.1", 0)): port for port in rig.ports}
        self.urls = [f"{rig.scheme}://127.0.0.1:{door.getsockname()[1]}" for door in doors]
        threading.Thread(target=lambda: asyncio.run(self.serve(doors)), daemon=True).start()

    async def serve(self, doors):
        for door, port in doors.items():
            await asyncio.start_server(lambda *near, port=port: self.bridge(*near, port), sock=door)
        await asyncio.Future()

    async def bridge(self, near_in, near_out, port):
        with contextlib.closing(near_out), contextlib.suppress(OSError):
            if not self.is_cut:
                connected_at = time.monotonic() + self.rtt_s
                far_in, far_out = await asyncio.open_connection("127.0.0.1", port)
                near_out.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                await asyncio.gather(
                    self.pump(near_in, far_out, "up", connected_at), self.pump(far_in, near_out, "down", 0)
                )

    async def pump(self, source, sink, way, not_before):
        under_way = asyncio.Queue()

        async def deliver():
            while (item := await under_way.get()) is not None:
                await asyncio.sleep(item[0] - time.monotonic())
                if not sink.is_closing():
                    sink.write(item[1])
            sink.close()

        delivery = asyncio.create_task(deliver())
        with contextlib.suppress(OSError):
            while (data := await source.read(16384 if self.bytes_per_s else 1 << 20)) and not self.is_cut:
                self.sent[way] += len(data)
                if self.bytes_per_s:
                    self.free_at[way] = (
                        max(self.free_at[way], time.monotonic() - 0.005) + len(data) / self.bytes_per_s
                    )
                    await asyncio.sleep(self.free_at[way] - time.monotonic())
                under_way.put_nowait((max(time.monotonic(), not_before) + self.rtt_s / 2, data))
        under_way.put_nowait(None)
        await delivery


class Rig:
    def __init__(self, relays=1, tls=False, relay_flags=()):
        need(BINARY.exists(), "no target/release/sealrun: build it, or set SEALRUN_BIN")
        self.dir = Path(tempfile.mkdtemp(prefix="case-"))
        # Outside the rig's folder, which scripts copy, fill and delete.
        self.logs = Path(tempfile.mkdtemp(prefix=f"logs-{self.dir.name}-"))
        self.lab = self.dir / "lab"
        self.lab.mkdir()
        self.counter, self.task = self.lab / "counter", self.lab / "task"
        self.counter.touch()
        self.task.write_text(TASK)
        self.task.chmod(0o755)
        self.processes, self.mounts, self.folders, self.addresses = {}, [], {}, {}
        self.ports = [free_port() for _ in range(relays)]
        self.scheme = "wss" if tls else "ws"
        self.urls = [f"{self.scheme}://127.0.0.1:{port}" for port in self.ports]
        self.ca_flags, self.node_flags = [], list(relay_flags)
        if tls:
            self.make_certificate()

    def __enter__(self):
        try:
            for index in range(len(self.ports)):
                self.start_relay(index)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.kill(name)
        for log in [*self.dir.glob("*.out"), *self.dir.glob("*.err")]:
            with contextlib.suppress(OSError):
                log.rename(self.logs / log.name)
        for mount in self.mounts:
            subprocess.run(["umount", "--lazy", mount])
        subprocess.run(["rm", "-rf", self.dir], stderr=subprocess.DEVNULL)

    def make_certificate(self):
        request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
        leaf = (
            "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE -CA ca.pem -CAkey ca.key"
        )
        for rest in (
            "-subj /CN=ca -keyout ca.key -out ca.pem",
            f"-subj /CN=relay -keyout key.pem -out cert.pem {leaf}",
        ):
            subprocess.run(f"{request} {rest}".split(), cwd=self.dir, check=True, capture_output=True)
        self.ca_flags = ["--ca", self.dir / "ca.pem"]
        self.node_flags += [
            *self.ca_flags,
            "--tls-cert",
            self.dir / "cert.pem",
            "--tls-key",
            self.dir / "key.pem",
        ]

    def small_disk(self, megabytes, name="disk"):
        disk = self.dir / name
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", disk], check=True)
        self.mounts.append(disk)
        return disk

    def env(self, user):
        return {**os.environ, "SEALRUN_HOME": str(self.dir / user)}

    def note(self, *words):
        """For whoever reads the logs of a failure."""
        with contextlib.suppress(OSError), open(self.logs / "commands.err", "a", errors="replace") as log:
            print(
                f"{time.strftime('%T', time.gmtime())}.{time.time() % 1 * 1000:03.0f}",
                *(str(it)[-300:] for it in words[:30]),
                file=log,
            )

    def spawn(self, name, *args, user="alice", env=None):
        self.note("start", name, *args)
        with open(self.dir / f"{name}.out", "ab") as out, open(self.dir / f"{name}.err", "ab") as err:
            self.processes[name] = subprocess.Popen(
                [BINARY, *map(str, as_a_set(args))],
                env=self.env(user) | (env or {}),
                cwd=self.dir,
                stdout=out,
                stderr=err,
            )
        return self.processes[name]

    def kill(self, name):
        self.note("kill", name)
        process = self.processes.pop(name)
        process.send_signal(signal.SIGKILL)
        process.wait()

    def cli(self, *args, user="alice", ok=True):
        done = subprocess.run(
            [BINARY, *map(str, as_a_set(args))],
            env=self.env(user),
            cwd=self.dir,
            capture_output=True,
            text=True,
            timeout=300,
        )
        if as_a_set(args) != args:
            done.stdout = "".join(dict.fromkeys(done.stdout.splitlines(keepends=True)))
        self.note(f"{user} got {done.returncode}:", *args[:12], repr(done.stderr.strip()))
        need(
            not ok or done.returncode == 0,
            f"`{' '.join(map(str, args[:2]))}` exited {done.returncode}: {done.stderr.strip()[-150:]!r}",
        )
        return done

    def job(self, *args, user="alice"):
        done = self.cli(*args, "--json", user=user, ok=False)
        need(done.stdout.strip(), f"`{args[0]}` printed no JSON: {done.stderr.strip()[-150:]!r}")
        return {**json.loads(done.stdout), "rc": done.returncode}

    def timed(self, *args):
        began = time.monotonic()
        self.cli(*args)
        return time.monotonic() - began

    def sheet(self, rows, name="sheet.csv"):
        (self.dir / name).write_text("".join(row + "\n" for row in rows))
        return name

    def start_relay(self, index):
        url = self.urls[index]
        peers = [word for other in self.urls if other != url for word in ("--peer", other)]
        self.spawn(
            f"relay{index}",
            "relay",
            "--listen",
            f"127.0.0.1:{self.ports[index]}",
            "--dir",
            self.dir / f"relay{index}",
            *peers,
            *self.node_flags,
        )
        trust = ssl.create_default_context(cafile=self.ca_flags[1] if self.ca_flags else None)
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
        )

        def healthy():
            with contextlib.suppress(OSError):
                return opener.open(url.replace("ws", "http", 1) + "/healthz", timeout=1).status == 200

        until(healthy, "relay health")

    def relay_flags(self, urls):
        return [word for url in urls or self.urls for word in ("--relay", url)] + self.ca_flags

    def add_user(self, user="alice", urls=None):
        return self.cli("init", *self.relay_flags(urls), user=user).stdout.strip()

    def add_colleague(self, user, worker="w"):
        self.cli("worker", "allow", "--dir", self.folders[worker], user, self.add_user(user))
        self.cli("add", worker, self.addresses[worker], user=user)

    def counted_tasks(self, slots=4):
        """`spend` counts its start, sleeps and writes. `reagent` is the same, marked as consuming something."""
        body = f"""command = ["{self.task}", "{self.counter}", "{{tag}}", "{{seconds}}", "{{bytes}}", "{{exit}}"]
params.tag = {{ type = "string" }}
params.seconds = {{ type = "string", default = "0" }}
params.bytes = {{ type = "int", default = 0 }}
params.exit = {{ type = "int", default = 0 }}"""
        return f'\n[tasks.spend]\n{body}\nmax_output = "3GiB"\nslots = {slots}\n[tasks.reagent]\n{body}\ntimeout = "48h"\nrequire_key = true\nslots = 1\n'

    def add_worker(self, name, owner, urls=None, slots=4, tasks="", under=None, env=None):
        self.folders[name] = (under or self.dir) / name
        self.addresses[name] = self.cli(
            "worker", "init", "--dir", self.folders[name], *self.relay_flags(urls), "--owner", owner
        ).stdout.strip()
        with open(self.folders[name] / "worker.toml", "a") as config:
            config.write(self.counted_tasks(slots) + tasks)
        self.cli("worker", "check", "--dir", self.folders[name])
        self.start_worker(name, env)
        self.cli("add", name, self.addresses[name])
        return self.addresses[name]

    def start_worker(self, name, env=None):
        self.spawn(name, "worker", "run", "--dir", self.folders.get(name, self.dir / name), env=env)

    def let_end(self, *tags):
        """A job with `seconds=held` runs until this is called, however long the set-up takes."""
        for tag in tags:
            Path(f"{self.counter}.{tag}.go").touch()

    def starts(self):
        return collections.Counter(self.counter.read_text().split())

    def intact(self, tag, folder):
        found = list((self.dir / folder).rglob("data.bin"))
        return (
            len(found) == 1
            and subprocess.check_output(["md5sum", found[0]], text=True)[:32]
            == Path(f"{self.counter}.{tag}.md5").read_text()[:32]
        )


def shell_task(name, script, *params, more=""):
    """A task that runs a bash script, whose arguments are file parameters."""
    command = ["bash", "-c", script, "bash", *(f"{{{param}}}" for param in params)]
    files = "".join(f'params.{param} = {{ type = "file" }}\n' for param in params)
    return f"[tasks.{name}]\ncommand = {json.dumps(command)}\n{files}{more}\n"

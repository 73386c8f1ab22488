"""Calls a task's function. The worker's program carries this, and runs it with `python -c`.

Its arguments are `MODE TARGET SECONDS FILE COVERED…`. `find` prints the module's `FILE`. `once` answers
one call in this process, and `serve` forks for each call until none has come for those seconds. Calls
arrive on standard input, which is a socket: see shim/function.rs.
"""

from __future__ import annotations

import _signal as signal  # type: ignore[import-not-found]
import atexit
import contextlib
import ctypes
import gc
import importlib
import json
import os
import select
import socket
import struct
import sys
import time
import traceback
from collections.abc import Callable
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from importlib.util import find_spec
from pathlib import Path
from types import CodeType
from typing import Any, NoReturn

# They differ between the jobs of one import, which must not keep the first job's.
JOB_VARIABLES = ("SEALRUN_JOB_ID", "SEALRUN_KEY", "SEALRUN_SLOT", "SEALRUN_OUT")
SCRATCH_VARIABLES = ("HOME", "TMPDIR")
# In a value, an object with this key stands for a file of the result.
MARK = "$sealrun"
TYPES: dict[str, Callable[[str], object]] = {
    "int": int,
    "float": float,
    "bool": lambda text: text == "true",
    "file": Path,
}
ENCODER = json.JSONEncoder(ensure_ascii=False, separators=(",", ":"))
PR_SET_PDEATHSIG, PR_SET_DUMPABLE, LANDLOCK_RESTRICT_SELF = 1, 4, 446
libc = ctypes.CDLL(None)
prctl, syscall = libc.prctl, libc.syscall
# A fork copies each page that it touches, which is most of a short job's cost. So `threading` and
# `random`, whose hooks run at every fork, are left for the module to import, and `signal` comes
# without its enums.
loaded = sys.modules.get


class Unfit(Exception):
    """The module or its value breaks a rule, which the message explains."""


def find(target: str) -> str:
    """The module's file, if it has one. It imports no package on the way, as none is approved yet."""
    module = target.split(":")[0]
    top, *parts = module.split(".")
    spec: ModuleSpec | None = find_spec(top)
    for part in parts:
        spec = spec and PathFinder.find_spec(part, list(spec.submodule_search_locations or []))
    if spec is None:
        raise Unfit(f"{sys.executable} has no module {module}")
    file = getattr(spec.loader, "archive", spec.origin) if spec.has_location else ""
    return file or ""


def read_from_source(covered: list[Path]) -> None:
    """Python's cache misses an edit that keeps a file's length and second. The definition does not."""
    cached = SourceFileLoader.get_code

    def get_code(self: SourceFileLoader, fullname: str) -> CodeType | None:
        if any(map(Path(self.path).resolve().is_relative_to, covered)):
            return self.source_to_code(self.get_data(self.path), self.path)
        return cached(self, fullname)

    SourceFileLoader.get_code = get_code  # type: ignore[method-assign, assignment]


def load(target: str, approved: str) -> Callable[..., object]:
    if (file := find(target)) != approved:
        raise Unfit(
            f"{target} was not called, as Python now finds {file!r} in place of the approved {approved!r}; "
            "if that is meant, run `sealrun worker reload`"
        )
    os.environ.setdefault("OMP_NUM_THREADS", os.environ.get("SEALRUN_CPUS", "1"))
    module, name = target.split(":")
    function: Callable[..., object] = getattr(importlib.import_module(module), name)
    return function


def receive(channel: socket.socket) -> list[int]:
    """The call's file, its two logs, and perhaps Landlock rules. There are none at the end."""
    return socket.recv_fds(channel, 1, 4)[1]


def read_call(files: list[int]) -> dict[str, Any]:
    call: dict[str, Any] = json.loads(os.pread(files[0], os.lseek(files[0], 0, os.SEEK_END), 0).decode())
    os.set_inheritable(files[0], False)
    for number, log in enumerate(files[1:3], 1):
        os.dup2(log, number)
    for file in files[1:]:
        os.close(file)
    os.nice(call["nice"])
    return call


def answer(function: Callable[..., object], call: dict[str, Any], file: int) -> None:
    keywords: dict[str, object] = {}
    texts = iter(call["texts"])
    for name, kind, count in call["params"]:
        parse = TYPES.get(kind, str)
        keywords[name] = parse(next(texts)) if count is None else [parse(next(texts)) for _ in range(count)]
    out, caller = call["out"], os.getpid()
    try:
        value = function(**keywords)
    except SystemExit as stop:
        if stop.code not in (None, 0):
            raise
        value = None
    # A process that the function forked may come back here too.
    if os.getpid() != caller:
        return
    text = ENCODER.encode(plain(value, out, [])).encode()
    if len(text) > call["most_bytes"]:
        with Path(out, "sealrun-value.json").open("xb") as long:
            long.write(text)
        text = json.dumps({MARK: "json", "file": "sealrun-value.json"}).encode()
    os.write(file, text)


def plain(value: Any, out: str, saved: list[str]) -> object:  # noqa: ANN401
    """Saves bytes and arrays as files. It refuses what JSON would change."""
    numpy = loaded("numpy")
    if numpy and isinstance(value, numpy.generic) and value.dtype.kind in "biuf":
        value = value.item()
    if isinstance(value, float) and value - value != 0:
        raise Unfit(f"the function returned {value}, which JSON cannot hold; an array can")
    if isinstance(value, int) and not -(2**63) <= value < 2**64:
        raise Unfit("the function returned a whole number of over 64 bits; return it as text")
    if value is None or isinstance(value, (str, int, float)):
        return value
    if isinstance(value, (list, tuple)):
        return [plain(item, out, saved) for item in value]
    if isinstance(value, dict):
        if MARK in value or not all(isinstance(key, str) for key in value):
            raise Unfit(f"the function returned a dict with a key that is not text, or is {MARK}")
        return {key: plain(item, out, saved) for key, item in value.items()}
    # A subclass, such as a masked array or one with units, would lose what it adds.
    is_array = numpy and type(value) in (numpy.ndarray, numpy.memmap)
    if not is_array and not isinstance(value, (bytes, bytearray)):
        raise Unfit(f"the function returned a {type(value).__name__}, which JSON cannot hold")
    kind = "npy" if is_array else "bin"
    saved.append(f"sealrun-value-{len(saved) + 1}.{kind}")
    with Path(out, saved[-1]).open("xb") as file:
        if numpy and is_array:
            numpy.save(file, value, allow_pickle=False)
        else:
            file.write(value)
    return {MARK: kind, "file": saved[-1]}


def other_threads() -> list[str]:
    threading = loaded("threading")
    return [it.name for it in threading.enumerate() if it is not threading.main_thread()] if threading else []


def check_import() -> None:
    advice = "start it in the function, or give the task `warm = false`"
    if threads := other_threads():
        raise Unfit(f"the import left the thread {threads[0]} running, which a fork cannot carry; {advice}")
    with contextlib.suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        # Or the job would wait for it.
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        os.killpg(0, signal.SIGTERM)
        raise Unfit(f"the import left a process running, which all jobs would share; {advice}")


def seeders() -> list[Callable[[], object]]:
    """Or every fork would draw the same numbers."""
    random, numpy, torch = loaded("random"), loaded("numpy.random"), loaded("torch")
    found: list[Callable[[], object]] = [torch.default_generator.seed] if torch else []
    for it in gc.get_objects():
        # `isinstance` would ask the object, and so wake a lazy one.
        kind = type(it)
        # Python seeds its own at a fork.
        if random and issubclass(kind, random.Random) and it is not random.random.__self__:
            found.append(it.seed)
        elif numpy and issubclass(kind, numpy.BitGenerator):
            found.append(it.__init__)
        elif numpy and issubclass(kind, numpy.RandomState):
            # It may hold the second of a pair of normal numbers, beside its generator of bits.
            it.set_state(it.get_state(legacy=False) | {"has_gauss": 0})
    return found


def serve(channel: socket.socket, target: str, approved: str, seconds: float) -> None:
    for name in JOB_VARIABLES:
        del os.environ[name]
    os.chdir("/")
    function = load(target, approved)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    check_import()
    flush()
    # The first job's logs. A stop is for the fork, whose end this process must still report.
    os.dup2(0, 1)
    os.dup2(0, 2)
    on_stop = signal.signal(signal.SIGTERM, signal.SIG_IGN) or signal.SIG_DFL
    seeds, server, counted = seeders(), os.getpid(), 0.0
    # Or each fork's collector would copy every page.
    gc.freeze()
    while files := receive(channel):
        if len(files) < 4:
            # With no Landlock, only this keeps other jobs in the slot from tracing it.
            prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
        try:
            fork = os.fork()
        except OSError as error:
            os.write(files[2], f"sealrun: cannot fork: {error}\n".encode())
            raise
        if fork == 0:
            os.close(channel.detach())
            signal.signal(signal.SIGTERM, on_stop)
            return run_fork(function, files, seeds, server)
        for file in files:
            os.close(file)
        _, status, used = os.wait4(fork, 0)
        before, counted = counted, time.process_time()
        cpu = used.ru_utime + used.ru_stime + counted - before
        channel.send(struct.pack("=3q", status, round(cpu * 1e6), used.ru_maxrss * 1024))
        rest(channel, seconds)
    os._exit(1)


def rest(channel: socket.socket, seconds: float) -> None:
    """Waits for a call. After the shutdown, the shim's sending fails, so no call is ever dropped."""
    until, waiting = time.monotonic() + seconds, select.poll()
    waiting.register(channel, select.POLLIN)
    while not waiting.poll(min(seconds, 1) * 1000):
        if time.monotonic() >= until or is_short_of_memory():
            channel.shutdown(socket.SHUT_RD)


def is_short_of_memory() -> bool:
    with contextlib.suppress(OSError):
        sizes = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
        return int(sizes["MemAvailable:"]) * 10 < int(sizes["MemTotal:"])
    return False


def run_fork(
    function: Callable[..., object], files: list[int], seeds: list[Callable[[], object]], server: int
) -> None:
    prctl(PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
    prctl(PR_SET_DUMPABLE, 1, 0, 0, 0)
    os.setpgid(0, 0)
    if os.getppid() != server or (files[3:] and syscall(LANDLOCK_RESTRICT_SELF, files[3], 0)):
        os.write(files[2], b"sealrun: the job cannot enter its sandbox\n")
        os._exit(1)
    call = read_call(files)
    os.chdir(call["out"])
    for entry in call["env"]:
        name, _, text = entry.partition("=")
        if name in JOB_VARIABLES or name in SCRATCH_VARIABLES:
            os.environ[name] = text
    if tempfile := loaded("tempfile"):
        tempfile.tempdir = None  # type: ignore[attr-defined]
    for seed in seeds:
        seed()
    # The import's handlers would clear up what later jobs need. `multiprocessing` does likewise.
    atexit._clear()
    # These two act only on the job's own records and processes.
    for module, name in ("logging", "shutdown"), ("multiprocessing.util", "_exit_function"):
        if handler := getattr(loaded(module), name, None):
            atexit.register(handler)
    answer(function, call, files[0])
    os.close(files[0])
    # A proper exit copies most pages, so it is kept for when there is something to finish. The
    # listing itself is the fourth file.
    if len(os.listdir("/proc/self/fd")) == 4 and not other_threads():
        atexit._run_exitfuncs()
        flush()
        os._exit(0)
    gc.unfreeze()


def flush() -> None:
    for stream in (sys.stdout, sys.stderr):
        if stream and not getattr(stream, "closed", False):
            stream.flush()
    libc.fflush(None)


def fail(error: Exception) -> NoReturn:
    if isinstance(error, Unfit):
        print(f"sealrun: {error}", file=sys.stderr)
    else:
        frames = error.__traceback__
        while frames and frames.tb_frame.f_globals is globals():
            frames = frames.tb_next
        traceback.print_exception(type(error), error, frames)
    flush()
    # A proper exit would wait for the threads that it has left.
    os._exit(1)


def main(mode: str, target: str, seconds: str = "0", approved: str = "", *covered: str) -> None:
    del sys.argv[1:]
    # With `-c`, the working folder would come before every other module.
    sys.path[:] = filter(None, sys.path)
    if mode == "find":
        try:
            sys.stdout.buffer.write(b"\0" + os.fsencode(find(target)))
        except Unfit as error:
            sys.exit(str(error))
        return None
    read_from_source([Path(it).resolve() for it in covered])
    channel = socket.socket(fileno=os.dup(0))
    null = os.open(os.devnull, os.O_RDWR)
    os.dup2(null, 0)
    os.close(null)
    # So that its logs can be followed, and a crash loses none.
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    try:
        if mode == "serve":
            return serve(channel, target, approved, float(seconds))
        with channel:
            files = receive(channel)
        call = read_call(files)
        answer(load(target, approved), call, files[0])
    except Exception as error:
        fail(error)


main(*sys.argv[1:])

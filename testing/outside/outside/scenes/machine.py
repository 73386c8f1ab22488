"""What happens on the worker's own machine: the sandbox, a task's processes, and the owner's commands."""

import os
from contextlib import suppress
from pathlib import Path

from ..daemon import Daemon, until
from ..record import Json
from ..site import OWNER
from .rig import Rig

SECRET = "only-the-worker-has-this"
TASKS = """
[tasks.read]
command = ["sh", "-c", 'cat $1 | wc -c', "sh", "{tag}"]
params.tag = { type = "string" }

[tasks.write]
command = ["sh", "-c", 'echo "# $SEALRUN_JOB_ID" >>"$1"', "sh", "{tag}"]
params.tag = { type = "string" }

[tasks.show]
command = ["sh", "-c", 'printf "%s\\n" "$#" "$1"; env', "sh", "{tag}"]
params.tag = { type = "string" }

[tasks.detach]
command = ["sh", "-c", 'setsid sleep 900 >/dev/null 2>&1 & echo $! >"$0"; exec sleep "$1"', "{tag}", "{stay}"]
params.tag = { type = "string" }
params.stay = { type = "int", min = 0 }
linger = "2s"
"""


def sandbox(rig: Rig) -> None:
    """Tasks that trust a parameter are pointed at the files of this scene's own worker."""
    hidden, plain = rig.folder / "hidden", rig.folder / "plain"
    hidden.mkdir()
    for path in (hidden / "secret", plain):
        path.write_text(SECRET)
    rig.env["SECRET"] = SECRET
    worker = rig.set_up(settings=f'hide = ["{hidden}"]')
    rig.configure(TASKS)
    owner, user, gate = rig.person(OWNER), rig.person(), rig.gate()
    user.submit("neighbour", f"gate={gate.param}", "input=" + str(plain), task="with-input")
    rig.await_start("neighbour")
    folders = os.walk(worker.folder.with_suffix(".jobs"))  # Unlike `rglob`, it bears a folder that vanishes.
    (neighbour,) = (Path(folder, "plain") for folder, _, files in folders if "plain" in files)
    (rig.folder / "link").symlink_to(worker.folder / "identity")

    def read(path: Path) -> int:
        return int(owner.run(str(path), task="read", key=None)["stdout"])

    rig.expect(42, "a task reads the account's other files", read(plain) == len(SECRET))
    closed = {
        "the worker's key": worker.folder / "identity",
        "its key through a link": rig.folder / "link",
        "its key through /proc": Path(f"/proc/{worker.process.pid}/root{worker.folder}/identity"),
        "its settings": worker.folder / "worker.toml",
        "its journal": next(worker.folder.glob("journal/*.log")),
        "its memory": Path(f"/proc/{worker.process.pid}/environ"),
        "another job's input": neighbour,
        "a hidden folder": hidden / "secret",
    }
    for what, path in closed.items():
        assert path.read_bytes(), f"{path} is empty anyway"
        rig.expect(42, f"a task cannot read {what}", read(path) == 0, path)
    for path in (worker.folder / "worker.toml", worker.folder / "planted", neighbour, hidden / "secret"):
        job = owner.run(str(path), task="write", key=None)
        is_written = path.exists() and job["job"] in path.read_text()
        rig.expect(42, "a task cannot write there", not is_written, path)
    odd = "a b; $(touch x) `y` '\"* {tag}"
    shown = owner.run(odd, task="show", key=None)["stdout"]
    rig.expect(42, "a value is one argument, as typed", shown.startswith(f"1\n{odd}\n"), shown)
    rig.expect(42, "a task gets none of the worker's variables", SECRET not in shown, shown)
    option = owner.run("--help", task="show", key=None)
    rig.expect_job(42, "a value never becomes an option", option, state="refused")
    rig.expect(53, "a worker opens no port", not _ports(worker), _ports(worker))
    rig.expect(53, "a relay node's port is seen", _ports(rig.relays[0]))


def descendants(rig: Rig) -> None:
    rig.set_up()
    rig.configure(TASKS)
    owner = rig.person(OWNER)

    def detach(name: str, stay: int) -> tuple[Json, Path]:
        note = rig.folder / name
        job = owner.send("submit", str(note), f"stay={stay}", task="detach", key=None)
        until("a process to detach", lambda: note.exists() and note.read_text().endswith("\n"))
        return job, Path(f"/proc/{note.read_text().strip()}/cwd")

    job, process = detach("cancelled", 900)
    rig.expect(42, "a detached process is seen", process.exists())
    ended = owner.call("cancel", job["job"], "--wait=90s")
    rig.expect(42, "a cancel ends detached processes", ended["code"] == 11 and not process.exists(), ended)
    job, process = detach("left", 1)
    ended = owner.wait(job["job"])
    is_named = "sleep" in (ended["note"] or "") and not process.exists()
    rig.expect(42, "a process that outstays `linger` is stopped and named", is_named, ended)


def owners_commands(rig: Rig) -> None:
    worker, user, gate = rig.set_up(), rig.person(), rig.gate()
    user.submit("first", f"gate={gate.param}", task="single")
    rig.await_start("first")
    user.submit("second", task="single")
    unwanted = user.submit("unwanted", task="single")
    user.run("beside")
    rig.expect_unstarted(42, "`slots` holds a task's next job back", "second")
    rig.must("cancel", unwanted["job"])
    job = user.wait("w0/unwanted")
    rig.expect_job(61, "`worker cancel` cancels a user's job", job, state="cancelled", started=False)
    rig.must("pause")
    worker.kill(shims=True)
    worker.start()
    rig.expect_job(51, "a crash interrupts the running job", user.wait("w0/first"), state="interrupted")
    user.send("submit", "brief", "--ttl=5s")
    rig.expect_job(61, "a pause lasts across a crash", user.wait("w0/second", seconds=6), state="accepted")
    rig.expect_unstarted(61, "nothing starts in a pause", "second", "brief", "unwanted")
    config = worker.folder / "worker.toml"
    text = config.read_text()
    config.write_text(text.replace("tasks.single]", "tasks.renamed]"))
    rig.expect_job(52, "`reload` does not drop a queued job's task unasked", rig.admin("reload"), code=1)
    config.write_text(text)
    rig.must("resume")
    rig.expect_job(51, "the queue runs after a crash", user.wait("w0/second"), state="succeeded")
    rig.expect_job(52, "an accepted job outlives its `--ttl`", user.wait("w0/brief"), state="succeeded")

    for how, state in (("--kill", "interrupted"), ("--wait", "succeeded")):
        tag, held = how.strip("-"), rig.gate()
        user.submit(tag, f"gate={held.param}", "seconds=2")
        rig.await_start(tag)
        if how == "--wait":
            held.open()
        rig.must("stop", how)
        rig.expect(52, f"`stop {how}` returns with the task over", rig.has_written(tag) == (how == "--wait"))
        until("the worker to stop", lambda: worker.process.poll() is not None)
        worker.start()
        rig.expect_job(52, f"`stop {how}` leaves its job {state}", user.wait(f"w0/{tag}"), state=state)


def pause_on_interrupt(rig: Rig) -> None:
    worker, user, gate = rig.set_up(), rig.person(), rig.gate()
    config = worker.folder / "worker.toml"
    config.write_text(
        config.read_text().replace("[tasks.single]", '[tasks.single]\npause_on_interrupt = "task"')
    )
    rig.must("reload")
    worker.back_up()
    for how in ("crash", "restore"):
        user.submit(how, f"gate={gate.param}", task="single")
        rig.await_start(how)
        user.submit(after := f"after-{how}", task="single")
        worker.kill(shims=True)
        if how == "restore":
            worker.roll_back()
        worker.start()
        rig.expect_job(73, f"a {how} interrupts the run", user.wait(f"w0/{how}"), state="interrupted")
        rig.expect_job(73, "other tasks go on", user.run(f"beside-{how}"), state="succeeded")
        job = user.wait(f"w0/{after}", seconds=6)  # Longer than a restored worker waits anyway.
        rig.expect_job(73, f"no reagent goes in after a {how}", job, state="accepted")
        rig.expect_unstarted(73, "the next job waits", after)
        rig.must("resume")
        rig.expect_job(73, "it runs after `resume`", user.wait(f"w0/{after}"), state="succeeded")


def turns(rig: Rig) -> None:
    rig.set_up(settings="slots = 1")
    rig.must("pause")
    first, second = rig.person(), rig.person("u1")
    for n in range(20):
        first.submit(f"many-{n}", task="single")
    second.submit("one", task="single")
    rig.must("resume")
    first.wait("w0/many-19")
    order = list(dict.fromkeys(line.split()[2] for line in rig.log.read_text().splitlines()))
    rig.expect(52, "users take turns", "one" in order[:2], order)
    is_in_order = [tag for tag in order if tag != "one"] == [f"many-{n}" for n in range(20)]
    rig.expect(52, "each user's jobs go in the order accepted", is_in_order, order)


def _ports(daemon: Daemon) -> list[str]:
    """The addresses of its listening TCP sockets, and of its UDP ones."""
    process, held = Path(f"/proc/{daemon.process.pid}"), set()
    for descriptor in (process / "fd").iterdir():
        with suppress(FileNotFoundError):
            held.add(os.readlink(descriptor))
    tables = [table for name in ("tcp", "tcp6", "udp", "udp6") if (table := process / "net" / name).exists()]
    rows = [(table.name, line.split()) for table in tables for line in table.read_text().splitlines()[1:]]
    return [
        row[1] for name, row in rows if f"socket:[{row[9]}]" in held and (row[3] == "0A" or "udp" in name)
    ]


SCENES = [sandbox, descendants, owners_commands, pause_on_interrupt, turns]

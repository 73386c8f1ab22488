"""Sites with several instruments, administrators or copies of a worker, and what befalls them."""

import re

from steps import *
from volumes import *

FC1 = ("reagent", "tag=FC1", "--key", "FC1", "--wait", "30s")
# It sees none of the original's processes.
OTHER_MACHINE = ("unshare", "--pid", "--fork", "--mount-proc", "--kill-child")


def started_once(rig):
    need(rig.starts()["FC1"] == 1, f"FC1 started {rig.starts()['FC1']} times")


def end_pauses(rig, worker):
    at = ("--dir", rig.dir / worker)
    for pause in rig.job("worker", "status", *at).get("pauses", []):
        rig.cli("worker", "resume", *at, pause["id"], ok=False)


def is_turned_away(rig, worker="seq2", holder="seq"):
    """It is no stall that keeps Bob's FC1 from a second start: he is told who has it, and his next key runs."""

    def state(*job):
        end_pauses(rig, worker)
        return rig.job("run", worker, "reagent", *job, "--wait", "3s", user="bob")

    # If the relay has lost that it joined, only the coordinator may know its name.
    names = holder, rig.cli("worker", "address", "--dir", rig.dir / holder).stdout.strip()
    has_lost = lambda: started_once(rig) or state(*FC1[1:4]).get("claimed_by") in names
    until(has_lost, f"a conflict that names {holder}", 90)
    until(lambda: state("tag=next", "--key", "next").get("state") == "succeeded", "the next reagent", 90)
    started_once(rig)


def stays_spent(rig, worker="seq2", holder="seq"):
    """After a loss of the coordinator's mirrors, reagents may wait until the worker that was off has run."""
    started_once(rig)
    rig.start_worker(holder)
    is_turned_away(rig, worker, holder)


def two_instruments(rig):
    fleet_with_a_hub(rig)
    add_fleet_worker(rig, "seq2")
    invite(rig, "ada"), invite(rig, "bob")
    for worker in ("seq", "seq2"):
        rig.cli("run", worker, "reagent", f"tag=warm-{worker}", "--key", f"warm-{worker}")


def add_local_user(rig, name):
    """Gives a grant of `seq`'s own, which outlasts its time in the fleet."""
    rig.folders["seq"] = rig.dir / "seq"
    rig.addresses["seq"] = rig.cli("worker", "address", "--dir", rig.dir / "seq").stdout.strip()
    rig.add_colleague(name, "seq")
    rig.cli("run", "seq", "spend", f"tag={name}", user=name)


def leave_the_fleet(rig, *flags):
    config = rig.dir / "seq/worker.toml"
    config.write_text(re.sub(r"(?m)^fleet = .*", "", config.read_text()))
    rig.cli("worker", "reload", "--dir", rig.dir / "seq", *flags)


def two_administrators(rig):
    fleet_with_a_hub(rig), invite(rig, "bob")
    rig.cli("fleet", "admin", "bob", "--wait", "20s")
    rig.cli("run", "seq", "spend", "tag=warm", user="bob")


def stored(rig, *edit, user="alice"):
    """Makes an edit that waits on the relay for a worker that is off."""
    done = rig.cli(*edit, user=user, ok=False)
    need(done.returncode in (0, 14), f"set-up: {done.stderr.strip()[-200:]!r}")


def alice_lets_a_guest_run(rig):
    invitation = rig.cli("fleet", "invite", "guest", ok=False).stdout.strip()
    rig.start_worker("seq")
    if invitation:
        rig.cli("join", invitation, user="guest", ok=False)
        # Reagents would be paused if the relay has lost its disks.
        rig.cli("run", "seq", "spend", *FC1[1:], user="guest", ok=False)
    return rig.starts()["FC1"] > 0


@contextlib.contextmanager
def hidden_afterwards(rig, volume, is_hidden):
    """The only node's host lies by omission: afterwards it answers as if the block had never run."""
    rig.kill("relay0"), volume.snapshot()
    memos = {it: it.read_bytes() for it in Path(rig.env("alice")["SEALRUN_RUNTIME_DIR"]).glob("*/mirror-*")}
    need(memos, "set-up: the node has no memo")
    rig.start_relay(0)
    yield
    rig.kill("relay0")
    if is_hidden:
        volume.roll_back()
        # Or the node would own up to it.
        for memo, saved in memos.items():
            memo.write_bytes(saved)
    rig.start_relay(0)


def worker_behind_a_line(rig, tasks=""):
    line = Line(rig)
    rig.add_worker("w", rig.add_user(), urls=line.urls, tasks=tasks)
    rig.cli("run", "w", "spend", "tag=warm")
    return line


def dial_directly(rig, folder):
    """A copy's machine does not share its original's line."""
    config = folder / "worker.toml"
    config.write_text(re.sub(r"(?m)^relays = .*", f"relays = {json.dumps(rig.urls)}", config.read_text()))


def start_a_copy(rig, without=None):
    """A recovery hears every mirror, so the one of the node `without`, which is down, is declared dead."""
    at, log = ("--dir", rig.dir / "copy"), rig.dir / "recover.err"
    with open(log, "ab") as errors:
        command = [*OTHER_MACHINE, BINARY, "worker", "recover", *at, rig.addresses["w"]]
        recover = rig.processes["recover"] = subprocess.Popen(command, env=rig.env("alice"), stderr=errors)
    if without is not None:
        members = rig.job("worker", "status", "--dir", rig.folders["w"])["journal"]["mirrors"]
        silent = next(it["address"] for it in members if rig.urls[without].endswith(it["seat"]))
        until(lambda: "declare-dead" in log.read_text(), "the advice", 60)
        rig.cli("worker", "mirrors", *at, "--declare-dead", silent)
    need(recover.wait(60) == 0, f"`worker recover` failed: {log.read_text().strip()[-150:]!r}")
    del rig.processes["recover"]
    dial_directly(rig, rig.dir / "copy")
    start_under(rig, "copy", rig.dir / "copy", *OTHER_MACHINE)
    until(
        lambda: "leading" in rig.cli("worker", "status", "--dir", rig.dir / "copy", ok=False).stdout,
        "the copy",
    )


def a_copy_runs_fc1_without_node_2(rig, line):
    """Leaves the original running but cut off, and the copy and every node down."""
    second_machine(rig)
    time.sleep(2)
    line.is_cut = True
    rig.kill("relay2")
    start_a_copy(rig, without=2)
    rig.cli("run", "w", *FC1)
    for name in ("copy", "relay0", "relay1"):
        rig.kill(name)


def instrument(rig):
    """The task `drive` holds the instrument for some seconds, and counts a clash if it is in use."""
    script = f"flock -n {rig.lab}/instrument sh -c 'echo held >> {rig.counter}; sleep $0' $1 || echo clash >> {rig.counter}"
    command = json.dumps(["sh", "-c", script, "sh", "{seconds}"])
    return f'[tasks.drive]\ncommand = {command}\nslots = 1\nparams.seconds = {{ type = "int" }}\n'


def occupy_the_instrument(rig, *flags):
    rig.cli("submit", "w", "drive", "seconds=90", *flags)
    until(lambda: rig.starts()["held"], "the first run")


def start_under(rig, name, folder, *wrapper):
    with open(rig.dir / f"{name}.err", "ab") as log:
        command = [*wrapper, BINARY, "worker", "run", "--dir", folder]
        rig.processes[name] = subprocess.Popen(command, env=rig.env("alice"), stdout=log, stderr=log)


def holders(rig):
    """The nodes that have a large result."""
    blobs = lambda index: (rig.dir / f"relay{index}/mirror/blobs").rglob("*")
    return [
        index for index in range(len(rig.ports)) if any(it.stat().st_size > 200_000 for it in blobs(index))
    ]


async def read_message(source):
    """One WebSocket frame, as it was sent and unmasked."""
    header = await source.readexactly(2)
    longer = await source.readexactly({126: 2, 127: 8}.get(header[1] & 127, 0))
    mask = await source.readexactly(4 if header[1] & 128 else 0)
    masked = await source.readexactly(int.from_bytes(longer, "big") if longer else header[1] & 127)
    key = (mask * (len(masked) // 4 + 1))[: len(masked)]
    return header + longer + mask + masked, (int.from_bytes(masked) ^ int.from_bytes(key)).to_bytes(
        len(masked)
    )


def recover_at_a_second_holder(is_left):
    """Two machines use the ticket of `seq2`. The first runs FC1, and the coordinator is recovered at the other."""
    with Rig() as rig:

        def use_ticket(folder):
            init = rig.cli("worker", "init", "--dir", folder, "--fleet", ticket, user="workstation", ok=False)
            if init.returncode == 0:
                with open(rig.dir / folder / "worker.toml", "a") as config:
                    config.write(rig.counted_tasks())
                rig.start_worker(folder)
            return init.returncode == 0

        volume = node_on_a_volume(rig, 0)
        rig.add_user(), found_with_a_hub(rig), rig.cli("fleet", "status", "--wait", "60s")
        invite(rig, "ada"), invite(rig, "bob")
        rig.cli("fleet", "coordinator", "--wait", "60s")
        if is_left:
            rig.kill("hub")
        ticket = rig.cli("fleet", "enrol", "seq2").stdout.strip()
        with hidden_afterwards(rig, volume, not os.environ.get("CONTROL")):
            if is_left:
                rig.start_worker("hub")
            until(lambda: use_ticket("seq2"), "set-up: the first use of the ticket", 60)
            until(
                lambda: rig.cli("run", "seq2", *FC1, user="ada", ok=False).returncode == 0, "set-up: FC1", 90
            )
            rig.kill("seq2"), rig.kill("hub")
        if use_ticket("other"):
            recovery = ("fleet", "coordinator", "seq2", "--recover", "--without", "hub", "--wait", "30s")
            said = rig.cli(*recovery, ok=False).stderr
            rig.cli("run", "seq2", *FC1, user="bob", ok=False)
            started_once(rig)
            need("another machine" in said, f"the recovery says {said!r}")
            if is_left:
                until(
                    lambda: rig.job("fleet", "coordinator")["awaited"] == ["seq2/ticket"],
                    "a wait for the first holder alone",
                )
        else:
            need(os.environ.get("CONTROL"), "set-up: the second use of the ticket was refused")
        started_once(rig)


def recover_after_changes_of_key(rig, is_hidden):
    """Only `hub` hears that Ada has changed her key twice. It is then lost, and given up."""
    volume = node_on_a_volume(rig, 0)
    fleet_with_a_hub(rig), invite(rig, "ada")
    rig.cli("fleet", "status", "--wait", "60s"), rig.kill("seq")
    with hidden_afterwards(rig, volume, is_hidden):
        rig.cli("fleet", "coordinator", "--wait", "60s")
        for copy in ("first", "second"):
            shutil.copytree(rig.dir / "ada", rig.dir / copy), rig.cli("rotate-key", user="ada")
        if os.environ.get("CONTROL"):
            rig.cli("fleet", "people")
        rig.kill("hub")
    rig.start_worker("seq")
    rig.cli("fleet", "coordinator", "seq", "--recover", "--without", "hub", "--wait", "60s")

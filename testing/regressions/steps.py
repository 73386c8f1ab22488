"""Steps that several files of cases share."""

import rig as harness
from rig import *

QC = shell_task("qc", "head -c 90000 /dev/urandom > qc.bin")


SEQUENCE = (
    '[tasks.sequence]\ncommand = ["echo", "{sheet}"]\nrequire_key = true\nparams.sheet = { type = "%s" }\n'
)


def fake_clock(rig):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    need(library, "install libfaketime")
    set_clock(rig, "+0")
    return {
        "LD_PRELOAD": str(library),
        "FAKETIME_TIMESTAMP_FILE": str(rig.lab / "clock"),
        "FAKETIME_NO_CACHE": "1",
    }


def set_clock(rig, offset):
    (rig.lab / "next").write_text(offset)
    (rig.lab / "next").rename(rig.lab / "clock")


def pass_days(rig, count):
    for day in range(1, count + 1):
        set_clock(rig, f"+{day}d")
        time.sleep(1.5)
        rig.cli("worker", "status", "--dir", rig.folders["w"], ok=False)
    time.sleep(8)


def wall_clock(rig, start):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    need(library, "install libfaketime")

    def set_clock(offset):
        (rig.lab / "next").write_text(offset)
        (rig.lab / "next").rename(rig.lab / "clock")

    set_clock(start)
    env = {
        "LD_PRELOAD": str(library),
        "FAKETIME_TIMESTAMP_FILE": str(rig.lab / "clock"),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    return env, set_clock


def stop(rig):
    worker = rig.processes.pop("w")
    worker.terminate()
    worker.wait()


def spend_and_upgrade(rig, key):
    """Makes worker w with 0.5.0, which takes keys that are now refused, and runs the reagent `a` there."""
    harness.BINARY = Path(os.environ["SEALRUN_050"])
    try:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=a", "--key", key)
        stop(rig)
    finally:
        harness.BINARY = BINARY
    start(rig)


def kill_with_shims(rig):
    worker = rig.processes["w"]
    worker.send_signal(signal.SIGSTOP)
    for children in Path(f"/proc/{worker.pid}/task").glob("*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for shim in children.read_text().split():
                os.kill(int(shim), signal.SIGKILL)
    rig.kill("w")


def start(rig):
    rig.start_worker("w")
    until(
        lambda: "leading" in rig.cli("worker", "status", "--dir", rig.folders["w"], ok=False).stdout,
        "the worker",
    )


def remove_the_workers_folders(rig):
    """Returns whether they are gone. A shim may still be writing there."""
    folders = [rig.folders["w"], Path(f"{rig.folders['w']}.jobs")]
    for folder in folders:
        shutil.rmtree(folder, ignore_errors=True)
    return not any(map(Path.exists, folders))


def lose_the_workers_disk(rig):
    if "w" in rig.processes:
        rig.kill("w")
    until(lambda: remove_the_workers_folders(rig), "the disk to go")
    rig.cli("worker", "recover", "--dir", rig.folders["w"], rig.addresses["w"])
    start(rig)


def small_relay(rig, megabytes):
    rig.kill("relay0")
    shutil.rmtree(rig.dir / "relay0")
    (folder := rig.small_disk(megabytes) / "relay").mkdir(mode=0o700)
    (rig.dir / "relay0").symlink_to(folder)
    rig.start_relay(0)


def empty_node(rig, index):
    rig.kill(f"relay{index}")
    shutil.rmtree(rig.dir / f"relay{index}")
    rig.start_relay(index)


def second_machine(rig, name="laptop", of="alice"):
    (rig.dir / name).mkdir(mode=0o700)
    shutil.copy2(rig.dir / of / "identity", rig.dir / name / "identity")
    rig.add_user(name)
    rig.cli("add", "w", rig.addresses["w"], user=name)


def far_user(rig):
    """A card is saved only for a worker that is 20 ms away or more."""
    return rig.add_user(urls=Line(rig, rtt_s=0.04).urls)


def change_tasks(rig, old, new):
    config = rig.folders["w"] / "worker.toml"
    config.write_text(config.read_text().replace(old, new))
    rig.cli("worker", "reload", "--dir", rig.folders["w"])


def leave_uncollected(rig, rows):
    rig.cli(
        "batch", rig.sheet(["worker,task,key"] + [f"w,qc,K{row}" for row in range(rows)]), "--wait", "120s"
    )


def fleet(rig, env=None, tasks=""):
    """Alice administers the fleet `core`, whose one worker is `seq`."""
    rig.add_user()
    said = rig.cli("fleet", "init", "core")
    rig.cli(
        "worker",
        "init",
        "--dir",
        rig.dir / "seq",
        "--fleet",
        rig.cli("fleet", "enrol", "seq").stdout.strip(),
        user="workstation",
    )
    with open(rig.dir / "seq" / "worker.toml", "a") as config:
        config.write(rig.counted_tasks() + tasks)
    rig.start_worker("seq", env)
    return said


def small_fleet(rig):
    rig.add_user()
    rig.cli("fleet", "init", "core")
    enrol(rig, "seq")
    with open(rig.dir / "seq/worker.toml", "a") as config:
        config.write(rig.counted_tasks())
    rig.start_worker("seq")


def found_with_a_hub(rig):
    """Alice founds the fleet `core`. Its coordinator `hub` has no tasks, so any other worker can be off."""
    rig.cli("fleet", "init", "core")
    enrol(rig, "hub", "hub")
    rig.start_worker("hub")


def fleet_with_a_hub(rig):
    rig.add_user(), found_with_a_hub(rig), add_fleet_worker(rig, "seq")


def enrol(rig, name, folder="seq"):
    rig.cli(
        "worker",
        "init",
        "--dir",
        rig.dir / folder,
        "--fleet",
        rig.cli("fleet", "enrol", name).stdout.strip(),
        user="workstation",
    )


def add_fleet_worker(rig, name, tasks=""):
    enrol(rig, name, name)
    with open(rig.dir / name / "worker.toml", "a") as config:
        config.write(rig.counted_tasks() + tasks)
    rig.start_worker(name)


def invite(rig, name, *flags, home=None):
    rig.cli("join", rig.cli("fleet", "invite", name, *flags).stdout.strip(), user=home or name)


def reads(rig, user, job, tag):
    """Whether that home gets the job's file."""
    out = f"{user}-{tag}-{time.monotonic_ns()}"
    rig.cli("fetch", job, "--out", out, "--wait", "12s", user=user, ok=False)
    return rig.intact(tag, out)


def recovers(rig, user):
    """Whether `worker recover` gives that home the secret key of `seq`."""
    with contextlib.suppress(subprocess.TimeoutExpired):
        rig.spawn("recover", "worker", "recover", "--dir", rig.dir / "taken", "seq", user=user).wait(40)
    key = rig.dir / "taken" / "identity"
    return key.exists() and key.read_bytes() == (rig.dir / "seq" / "identity").read_bytes()


def node_returns_while_the_worker_is_off(rig):
    time.sleep(3)
    rig.kill("seq")
    rig.start_relay(2)
    time.sleep(12)


def has_committed_a_gap(rig, folder):
    """Until that commit, a client gets no card with the epoch's new name."""
    said = rig.cli("worker", "status", "--dir", folder, "--json", ok=False).stdout
    journal = json.loads(said)["journal"] if "may have lost spent keys" in said else None
    return journal and journal["committed"] == journal["last_seq"]


def wait_for_a_gap(rig, folder=None):
    """A request that is made after this is new work, which only a disk that may be old holds."""
    until(lambda: has_committed_a_gap(rig, folder or rig.folders["w"]), "the pause after the gap", 60)


def run_new_work(rig, worker, seconds, user="alice"):
    """A keyless job must succeed. One that is signed before the worker has noticed a gap is rightly held, so it is followed by another."""
    folder, wait = rig.folders.get(worker, rig.dir / worker), ("--wait", f"{seconds}s")
    early = rig.spawn("early", "run", worker, "spend", "tag=back", *wait, user=user)
    until(
        lambda: early.poll() is not None or has_committed_a_gap(rig, folder),
        f"{worker} to be back",
        seconds + 30,
    )
    if early.poll() != 0:
        wait_for_a_gap(rig, folder)
        rig.kill("early")
        rig.cli("run", worker, "spend", "tag=new", *wait, user=user)

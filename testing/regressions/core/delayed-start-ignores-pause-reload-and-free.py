#!/usr/bin/env python3
"""A start is held up because the worker's account is at its limit of processes (`ulimit -u`, or systemd's TasksMax).
Meanwhile the owner pauses the worker or withdraws the task, or the fleet frees the key. Needs root and util-linux."""

import resource

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"
UID = 200000 + os.getpid()  # An account that nothing else uses.


def as_the_account():
    resource.setrlimit(resource.RLIMIT_NPROC, (150, 150))
    os.setgid(UID), os.setuid(UID)


def restart_under_its_own_account(rig, name):
    rig.kill(name)
    rig.dir.chmod(0o755)
    subprocess.run(
        ["chown", "-R", f"{UID}:{UID}", rig.dir / name, rig.dir / f"{name}.jobs", rig.lab], check=True
    )
    with open(rig.dir / f"{name}.err", "ab") as log:
        rig.processes[name] = subprocess.Popen(
            [BINARY, "worker", "run", "--dir", rig.dir / name],
            preexec_fn=as_the_account,
            stdout=log,
            stderr=log,
            cwd="/",
            env={"PATH": os.environ["PATH"], "HOME": "/nonexistent"},
        )


def hold_up(rig, worker):
    """Leaves the job FC1 accepted and unstarted. In the control it waits in the queue, behind another run."""
    restart_under_its_own_account(rig, worker)
    rig.cli("run", worker, "reagent", "tag=first", "--key", "first", "--wait", "30s")
    if CONTROL:
        rig.cli("submit", worker, "reagent", "tag=long", "seconds=20", "--key", "long")
    for number in range(0 if CONTROL else 150):  # Other work of that account.
        with contextlib.suppress(OSError):
            rig.processes[f"other{number}"] = subprocess.Popen(["sleep", "120"], user=UID)
    rig.cli("submit", worker, "reagent", "tag=FC1", "--key", "FC1")
    time.sleep(2)
    job = rig.job("status", f"{worker}/FC1")
    need(job["state"] == "accepted" and not rig.starts()["FC1"], f"set-up: {job}")


def let_go(rig):
    for name in [name for name in rig.processes if name.startswith("other")]:
        rig.kill(name)
    time.sleep(22 if CONTROL else 5)


def case_a_pause_holds_back_a_job_that_has_not_started():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        hold_up(rig, "w")
        rig.cli("worker", "pause", "--dir", rig.folders["w"])
        let_go(rig)
        need(
            not rig.starts()["FC1"],
            f"`worker pause` succeeded while the job was `accepted`, and the reagent then ran: {rig.job('status', 'w/FC1')['state']}",
        )


def case_a_withdrawn_task_does_not_start():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        hold_up(rig, "w")
        config = rig.folders["w"] / "worker.toml"
        config.write_text(config.read_text().split("[tasks.reagent]")[0])
        rig.cli("worker", "reload", "--force", "--dir", rig.folders["w"])
        let_go(rig)
        need(
            not rig.starts()["FC1"],
            f"the task was removed and reloaded while the job was `accepted`, and it then ran: {rig.job('status', 'w/FC1')['state']}",
        )


def case_a_freed_key_runs_once():
    with Rig(relays=3) as rig:
        line = Line(rig)
        fleet_with_a_hub(rig)
        add_fleet_worker(rig, "new")
        rig.cli("fleet", "status", "--wait", "20s")
        config = rig.dir / "seq/worker.toml"
        text = config.read_text()
        for url, door in zip(rig.urls, line.urls, strict=False):
            text = text.replace(f'"{url}"', f'"{door}"')
        config.write_text(text)
        hold_up(rig, "seq")
        line.is_cut = True
        time.sleep(3)
        rig.cli("fleet", "free", "FC1")
        line.is_cut = False
        rig.cli("fleet", "status", "--wait", "60s")  # Every worker has confirmed the change.
        second = rig.job("run", "new", "reagent", "tag=FC1", "--key", "FC1", "--again", "--wait", "20s")
        let_go(rig)
        need(
            rig.starts()["FC1"] == 1,
            f"FC1 started {rig.starts()['FC1']} times: on the new worker it {second['state']}, and on the one that had confirmed `fleet free` too",
        )


main(globals())

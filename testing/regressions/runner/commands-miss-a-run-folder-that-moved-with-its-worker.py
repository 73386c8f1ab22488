"""A worker is off, and the folder that holds it and its run folder gets another path, as when a disk is mounted elsewhere.
The control moves nothing."""

from steps import *

TRIGGER = not os.environ.get("CONTROL")


def submit(rig, script):
    (rig.dir / "old").mkdir()
    tasks = shell_task("seq", script, more="require_key = true")
    rig.add_worker("w", rig.add_user(), tasks=tasks, under=rig.dir / "old")
    return rig.job("submit", "w", "seq", "--key", "FC1")["job"]


def stop_and_move(rig):
    stop(rig)
    return ((rig.dir / "old").rename(rig.dir / "new") if TRIGGER else rig.dir / "old") / "w"


def case_kept_lists_what_a_reagent_left():
    with Rig() as rig:
        job = submit(rig, "echo ACGT > ~/reads")
        rig.cli("wait", job, "--wait", "30s")
        listed = rig.cli("worker", "kept", "--dir", stop_and_move(rig))
        need(job in listed.stdout, f"`worker kept` says {listed.stdout + listed.stderr!r}")


def case_stop_kill_ends_the_task():
    with Rig() as rig:
        submit(rig, f"flock {rig.lab}/instrument sh -c 'touch {rig.lab}/began; sleep 60'")
        until((rig.lab / "began").exists, "the task")
        rig.cli("worker", "stop", "--kill", "--dir", stop_and_move(rig))
        is_free = subprocess.run(["flock", "-n", rig.lab / "instrument", "true"]).returncode == 0
        need(is_free, "`worker stop --kill` exited with 0, and the task still runs")


main(globals())

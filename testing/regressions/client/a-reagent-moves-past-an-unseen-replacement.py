"""Two homes of one identity have seen FC1 cancelled on `w`. One replaces it there, and the other takes it to `spare`.
Neither worker is in a fleet."""

from two_homes import *


def case_the_first_worker_has_revoked_the_user():
    with Rig() as rig:
        cancel_a_typo(rig)
        rig.cli("run", "w", *FC1, "--replace")
        rig.cli("worker", "allow", "--dir", rig.folders["w"], "owner", rig.add_user("boss"), "--replace")
        move(rig)
        need_one_start(rig)


def case_the_second_workers_task_is_new_to_the_home():
    with Rig() as rig:
        cancel_a_typo(rig), stop(rig)
        rig.cli("submit", "w", *FC1, "--replace", "--leave")
        config = rig.folders["spare"] / "worker.toml"
        config.write_text(config.read_text().replace("tasks.reagent", "tasks.sequence"))
        rig.cli("worker", "reload", "--dir", rig.folders["spare"])
        rig.cli("run", "spare", "sequence", *FC1[1:], user=MOVER, ok=False)
        start(rig), rig.cli("wait", "w/FC1", "--wait", "60s", ok=False)
        need_one_start(rig)


def case_the_first_worker_is_still_pulling_the_replacements_inputs():
    with Rig() as rig:
        cancel_a_typo(rig)
        config = rig.folders["w"] / "worker.toml"
        load = shell_task("load", f"echo FC1 >> {rig.counter}", "sheet", more="require_key = true")
        slow = Line(rig, bytes_per_s=1_000_000).urls[0]
        stop(rig), config.write_text(config.read_text().replace(rig.urls[0], slow) + load), start(rig)
        rig.cli("tasks", "w"), stop(rig)
        (rig.dir / "sheet").write_bytes(os.urandom(15_000_000))
        left = rig.job("submit", "w", "load", "sheet=sheet", "--key", "FC1", "--replace", "--leave")
        start(rig), move(rig)
        rig.cli("wait", left["job"], "--wait", "120s", ok=False)
        need_one_start(rig)


def case_the_replacement_is_made_after_the_move():
    with Rig() as rig:
        cancel_a_typo(rig), move(rig), lose_the_workers_disk(rig)
        # Otherwise this home would ask `spare`, and the first worker would not be tested.
        rig.cli("remove", "spare")
        job = rig.job("run", "w", *FC1, "--replace")
        need_one_start(rig)
        need(job["state"] == "conflict" and "taken to another worker" in job["note"], f"{job}")


def case_a_reagent_that_comes_back_unused_still_runs():
    for home, flags in (MOVER, ()), ("alice", ("--again",)):
        with Rig() as rig:
            cancel_a_typo(rig), rig.cli("worker", "pause", "--dir", rig.folders["spare"])
            rig.cli("submit", "spare", *FC1, user=MOVER), rig.cli("cancel", "spare/FC1", user=MOVER, ok=False)
            for _ in range(2):
                rig.cli("run", "w", *FC1, "--replace", *flags, user=home)
            need_one_start(rig)


def case_checking_a_sheet_moves_nothing():
    with Rig() as rig:
        cancel_a_typo(rig)
        rig.cli("batch", rig.sheet(["worker,task,key,tag", "spare,reagent,FC1,FC1"]), "--check", user=MOVER)
        rig.cli("run", "w", *FC1, "--replace")
        need_one_start(rig)


main(globals())

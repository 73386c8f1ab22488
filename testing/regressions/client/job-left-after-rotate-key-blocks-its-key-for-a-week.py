"""The new identity is copied to the second machine, as `rotate-key` advises, and a job is left from there."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_left_job_runs_or_is_refused_so_that_a_repeat_runs():
    with Rig(3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        second_machine(rig, of="bob")
        rig.cli("rotate-key", user="bob")
        shutil.copy2(rig.dir / "bob/identity", rig.dir / "laptop/identity")
        if CONTROL:
            rig.cli("tasks", "w", user="laptop")
        time.sleep(2)
        stop(rig)
        job = ["w", "reagent", "tag=S1", "--key", "FC1"]
        left = rig.cli("submit", *job, "--leave", user="laptop", ok=False)
        start(rig)
        time.sleep(4)
        tries = [rig.job("run", *job, *more, "--wait", "5s", user="laptop") for more in ([], [], ["--again"])]
        need(
            rig.starts() == {"S1": 1},
            f"`--leave` exited {left.returncode}; with the worker back, repeats give {[it['state'] for it in tries]}: {tries[-1]['waiting']}",
        )


main(globals())

"""A task's result has the empty folder `reads/failed`, and `--out .` makes that inside the input `reads`.
With CONTROL=1 the result goes to a folder of its own."""

from rig import *

OUT = "out" if os.environ.get("CONTROL") else "."


def set_up(rig):
    script = f'echo S1 >> {rig.counter}; cd "$SEALRUN_OUT"; mkdir -p reads/failed; echo ok | tee report'
    rig.add_worker("w", rig.add_user(), tasks=shell_task("filter", script, "reads"))
    (rig.dir / "reads").mkdir()
    (rig.dir / "reads/x").write_text("ACGT")
    return ("run", "w", "filter", "reads=reads", "--out", OUT, "--wait", "60s")


def case_a_repeat_with_the_key_gives_the_first_job():
    with Rig() as rig:
        run = (*set_up(rig), "--key", "S1")
        rig.cli(*run, ok=False)
        need(rig.job(*run).get("state") != "conflict", "the same command is a conflict")


def case_a_repeat_whose_end_nobody_saw_runs_nothing():
    with Rig() as rig, open("/dev/full", "w") as full:
        run = set_up(rig)
        subprocess.run([BINARY, *run], env=rig.env("alice"), cwd=rig.dir, stdout=full, stderr=subprocess.PIPE)
        rig.cli(*run, ok=False)
        need(rig.starts()["S1"] <= 1, f"S1 started {rig.starts()['S1']} times")


main(globals())

"""An input folder has a link to a run's folder on the share, and the result is saved in that run's folder.
With CONTROL=1 it holds the run's folder itself, so the command is turned away and nothing runs."""

from rig import *


def set_up(rig):
    """Returns where to save."""
    tasks = shell_task("align", f'echo S1 >> {rig.counter}; cat "$1"/run7/reads > aligned', "sample")
    rig.add_worker("w", rig.add_user(), tasks=tasks)
    run = rig.dir / ("S1/run7" if os.environ.get("CONTROL") else "share/run7")
    run.mkdir(parents=True), (run / "reads").write_text("ACGT")
    if not os.environ.get("CONTROL"):
        (rig.dir / "S1").mkdir(), (rig.dir / "S1/run7").symlink_to(run)
    return run / "results"


def case_a_repeated_sheet_runs_nothing():
    with Rig() as rig:
        out, sheet = set_up(rig), rig.sheet(["worker,task,sample", "w,align,S1"])
        codes = [rig.cli("batch", sheet, "--out", out, "--wait", "30s", ok=False).returncode for _ in "123"]
        count = rig.starts()["S1"]
        need(count <= 1, f"the repeat was other work: the row ran {count} times, with the exit codes {codes}")


def case_a_keyed_repeat_is_no_conflict():
    with Rig() as rig:
        command = "run", "w", "align", "sample=S1", "--key", "S1", "--out", set_up(rig), "--wait", "30s"
        codes = [rig.cli(*command, ok=False).returncode for _ in "12"]
        need(codes[0] == codes[1], f"the repeat was other work: the exit codes are {codes}")


main(globals())

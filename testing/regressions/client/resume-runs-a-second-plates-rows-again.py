"""Two plates use the same file names. The second gains a row that the first had, and is run with `--resume`."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def lab(rig):
    """The task counts the contents of its input."""
    task = shell_task("use", f'cat "$1" >> {rig.counter}', "reads")
    rig.add_worker("w", rig.add_user(), tasks=task)


def plate(rig, folder, rows):
    """Each folder has files of the same names, with contents of its own."""
    (rig.dir / folder).mkdir(exist_ok=True)
    for name in rows:
        (rig.dir / folder / f"{name}.fq").write_text(f"{folder}-{name}\n")
    return rig.sheet(["worker,task,reads"] + [f"w,use,{name}.fq" for name in rows], f"{folder}/plate.csv")


def case_resume_keeps_each_rows_job():
    with Rig() as rig:
        lab(rig)
        rig.cli("batch", plate(rig, "p1", "abcd"))
        need(rig.cli("batch", plate(rig, "p2", "abc"), ok=False).returncode == 1, "no choice was asked for")
        rig.cli("batch", "p2/plate.csv", "--again")
        done = rig.cli("batch", plate(rig, "p2", "abce" if CONTROL else "abcd"), "--resume")
        twice = sorted(tag for tag, count in rig.starts().items() if count > 1)
        need(not twice, f"--resume ran {twice} a second time, and said {done.stderr.strip()!r}")


main(globals())

"""Two plates have sheets of the same text. The second is run with `--again`, and the first is then moved, unedited."""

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


def case_a_moved_sheet_resumes():
    with Rig() as rig:
        lab(rig)
        rig.cli("batch", plate(rig, "p1", "abc"))
        rig.cli("batch", plate(rig, "p2", "abc"), *([] if CONTROL else ["--again"]))
        (rig.dir / "p1").rename(rig.dir / "archived")
        done = rig.cli("batch", "archived/plate.csv", "--out", "results", ok=False)
        twice = sorted(tag for tag, count in rig.starts().items() if count > 1)
        need(not twice, f"it ran {twice} a second time, and said {done.stderr.strip()!r}")


main(globals())

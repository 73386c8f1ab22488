"""Two plates of one template have run. The second is archived, and the first is moved into its place. CONTROL=1: to a new one."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def lab(rig):
    """The task counts the first line of its input."""
    task = shell_task("use", f'head -n 1 "$1" >> {rig.counter}', "reads")
    rig.add_worker("w", rig.add_user(), tasks=task)


def plate(rig, folder, rows, padding=0):
    """Each folder has files of the same names, with contents of its own."""
    (rig.dir / folder).mkdir(exist_ok=True)
    for name in rows:
        (rig.dir / folder / f"{name}.fq").write_text(f"{folder}-{name}\n" + "A" * padding)
    return rig.sheet(["worker,task,reads"] + [f"w,use,{name}.fq" for name in rows], f"{folder}/plate.csv")


def jobs(done):
    return [it["job"] for it in sorted(map(json.loads, done.stdout.splitlines()), key=lambda it: it["row"])]


def case_it_resumes_or_asks():
    with Rig() as rig:
        lab(rig)
        rig.cli("batch", plate(rig, "p1", "abc"))
        rig.cli("batch", plate(rig, "current", "abc"), "--again")
        (rig.dir / "current").rename(rig.dir / "p2")
        (rig.dir / "p1").rename(moved := rig.dir / ("other" if CONTROL else "current"))
        done = rig.cli("batch", moved / "plate.csv", ok=False)
        twice = sorted(tag for tag, count in rig.starts().items() if count > 1)
        need(not twice, f"it ran {twice} a second time, and said {done.stderr.strip()!r}")


main(globals())

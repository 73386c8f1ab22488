"""A plate is run, and run `--again` three times. So is another of its template, once, and the first is then moved.
CONTROL=1: it is not moved. Which job is given depends on random hashes, so this tries four times."""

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


def case_a_moved_plate_keeps_its_latest_jobs():
    for _ in range(4):
        with Rig() as rig:
            lab(rig)
            runs = [jobs(rig.cli("batch", plate(rig, "p1", "abc"), *["--again"][:n])) for n in range(4)]
            rig.cli("batch", plate(rig, "p2", "abc"), "--again")
            if not CONTROL:
                (rig.dir / "p1").rename(rig.dir / "archived")
            now = jobs(rig.cli("batch", "p1/plate.csv" if CONTROL else "archived/plate.csv"))
            need(now in runs, "it ran again")
            need(now == runs[-1], f"it gave the jobs of run {runs.index(now) + 1} of 4")


main(globals())

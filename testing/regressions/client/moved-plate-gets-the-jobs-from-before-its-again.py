"""A plate is run, and run `--again` three times. So is another of its template, once, and the first is then moved.
CONTROL=1: it is not moved. Which job is given depends on random hashes, so this tries four times."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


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

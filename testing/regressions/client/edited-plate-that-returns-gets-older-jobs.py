"""A plate is moved, gains a row, is run with `--again`, and is moved back. CONTROL=1: it gains none."""

from plates import *

ROWS = "abcdef" if os.environ.get("CONTROL") else "abcdefg"


def case_it_keeps_its_latest_jobs():
    with Rig() as rig:
        lab(rig)
        rig.cli("batch", plate(rig, "p1", "abcdef"))
        (rig.dir / "p1").rename(rig.dir / "away")
        latest = jobs(rig.cli("batch", plate(rig, "away", ROWS, name="p1"), "--again"))
        (rig.dir / "away").rename(rig.dir / "p1")
        need(jobs(rig.cli("batch", "p1/plate.csv", "--resume")) == latest, "it got older jobs")


main(globals())

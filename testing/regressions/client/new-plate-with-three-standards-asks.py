"""Each plate has three standards, whose files are always the same, and two samples of its own. CONTROL=1: it has four."""

from plates import *

ROWS = "abcdefg" if os.environ.get("CONTROL") else "abcde"


def case_the_second_plate_runs_once_its_user_has_chosen():
    with Rig() as rig:
        lab(rig)
        for name in "p1", "p2":
            sheet = plate(rig, name, ROWS)
            for row in "abc":
                (rig.dir / name / f"{row}.fq").write_text(f"standard-{row}\n")
            done = rig.cli("batch", sheet, ok=False)
            need(bool(done.returncode) == (name == "p2"), f"{name}: {done.stderr.strip()!r}")
        need("row 2 and 2 more" in done.stderr and "p1/plate.csv" in done.stderr, f"it said {done.stderr!r}")
        rig.cli("batch", sheet, "--again")
        meant = {f"{name}-{row}": 1 for name in ("p1", "p2") for row in ROWS[3:]}
        need(rig.starts() == meant | {f"standard-{row}": 2 for row in "abc"}, f"{dict(rig.starts())}")


main(globals())

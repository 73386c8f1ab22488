"""Each plate has three standards, whose files are always the same, and two samples of its own. CONTROL=1: it has four."""

from plates import *

ROWS = "abcdefg" if os.environ.get("CONTROL") else "abcde"


def case_the_second_plate_runs():
    with Rig() as rig:
        lab(rig)
        for name in "p1", "p2":
            sheet = plate(rig, name, ROWS)
            for row in "abc":
                (rig.dir / name / f"{row}.fq").write_text(f"standard-{row}\n")
            done = rig.cli("batch", sheet, ok=False)
            need(done.returncode == 0, f"{name}: {done.stderr.strip()!r}")


main(globals())

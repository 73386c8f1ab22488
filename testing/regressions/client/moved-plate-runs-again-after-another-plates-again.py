"""Two plates have sheets of the same text. The second is run with `--again`, and the first is then moved, unedited."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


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

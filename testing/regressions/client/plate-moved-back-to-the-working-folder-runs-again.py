"""Plates of one template take turns in the folder `current`. The first is brought back. CONTROL=1: to a new folder."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


def bring_back(rig):
    (rig.dir / "current").rename(rig.dir / "p2")
    (rig.dir / "p1").rename(moved := rig.dir / ("other" if CONTROL else "current"))
    done = rig.cli("batch", moved / "plate.csv", ok=False)
    twice = sorted(tag for tag, count in rig.starts().items() if count > 1)
    need(not twice, f"it ran {twice} a second time, and said {done.stderr.strip()!r}")


def case_both_ran_in_that_folder():
    with Rig() as rig:
        lab(rig)
        rig.cli("batch", plate(rig, "current", name="p1"))
        (rig.dir / "current").rename(rig.dir / "p1")
        rig.cli("batch", plate(rig, "current", name="p2"), "--again")
        bring_back(rig)


def case_the_second_was_left():
    with Rig() as rig:
        lab(rig)
        rig.cli("batch", plate(rig, "p1"))
        rig.cli("batch", plate(rig, "current", name="p2"), "--again", "--leave")
        bring_back(rig)


def case_each_folder_links_to_one_template():
    """Nothing moves. CONTROL=1: each has a copy."""
    with Rig() as rig:
        lab(rig)
        for name in "p1", "p2":
            sheet = rig.dir / plate(rig, name)
            if not CONTROL:
                sheet.symlink_to(sheet.replace(rig.dir / "template.csv"))
            rig.cli("batch", sheet, *["--again"] * (name == "p2"))
        done = rig.cli("batch", "p1/plate.csv", "--out", "p1/results", ok=False)
        need(rig.starts()["p1-a"] == 1, f"it ran plate 1 a second time, and said {done.stderr.strip()!r}")


main(globals())

"""Two plates of one template have run. The second is archived, and the first is moved into its place. CONTROL=1: to a new one."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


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

"""Two plates of one template have run. The first takes the place of the second, and gains a sample. CONTROL=1: it gains none."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_it_resumes_or_asks():
    with Rig() as rig:
        lab(rig)
        rig.cli("batch", plate(rig, "p1", "abcdef"))
        rig.cli("batch", plate(rig, "current", "abcdef", name="p2"), "--again")
        (rig.dir / "current").rename(rig.dir / "p2")
        (rig.dir / "p1").rename(rig.dir / "current")
        done = rig.cli(
            "batch", plate(rig, "current", "abcdef" if CONTROL else "abcdefg", name="p1"), ok=False
        )
        twice = sorted(tag for tag, count in rig.starts().items() if count > 1)
        need(not twice, f"it ran {twice} a second time, and said {done.stderr.strip()!r}")


main(globals())

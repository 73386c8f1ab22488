"""Three plates of one template have run, the last with `--again`. The first drops a sample. The second is moved, gains one,
and is run with `--resume`. CONTROL=1: the first drops none."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_resume_keeps_each_rows_job():
    with Rig() as rig:
        lab(rig)
        for name in "p1", "p2", "p3":
            rig.cli("batch", plate(rig, name, "abcdef"), *["--again"] * (name == "p3"))
        rig.cli("batch", plate(rig, "p1", "abcdef" if CONTROL else "abcde"), "--resume")
        (rig.dir / "p2").rename(rig.dir / "moved")
        done = rig.cli("batch", plate(rig, "moved", "abcdefg", name="p2"), "--resume")
        twice = sorted(tag for tag, count in rig.starts().items() if count > 1)
        need(not twice, f"it ran {twice} a second time, and said {done.stderr.strip()!r}")


main(globals())

"""Two plates use the same file names. The second gains a row that the first had, and is run with `--resume`."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_resume_keeps_each_rows_job(*options):
    with Rig() as rig:
        lab(rig)
        rig.cli("batch", plate(rig, "p1", "abcd"))
        rig.cli("batch", plate(rig, "p2", "abc"), *options)
        need(all(rig.starts()[f"p2-{row}"] == 1 for row in "abc"), "it got the first plate's jobs")
        done = rig.cli("batch", plate(rig, "p2", "abce" if CONTROL else "abcd"), "--resume")
        twice = sorted(tag for tag, count in rig.starts().items() if count > 1)
        need(not twice, f"--resume ran {twice} a second time, and said {done.stderr.strip()!r}")


def case_also_if_the_plate_began_with_again():
    case_resume_keeps_each_rows_job("--again")


main(globals())

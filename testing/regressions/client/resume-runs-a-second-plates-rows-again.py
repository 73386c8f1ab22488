"""Two plates use the same file names. The second gains a row that the first had, and is run with `--resume`."""

from plates import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_resume_keeps_each_rows_job():
    with Rig() as rig:
        lab(rig)
        rig.cli("batch", plate(rig, "p1", "abcd"))
        need(rig.cli("batch", plate(rig, "p2", "abc"), ok=False).returncode == 1, "no choice was asked for")
        rig.cli("batch", "p2/plate.csv", "--again")
        done = rig.cli("batch", plate(rig, "p2", "abce" if CONTROL else "abcd"), "--resume")
        twice = sorted(tag for tag, count in rig.starts().items() if count > 1)
        need(not twice, f"--resume ran {twice} a second time, and said {done.stderr.strip()!r}")


main(globals())

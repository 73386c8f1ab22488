"""Two plates each had a blank, `c`. The home is restored, and the two sheets are joined and resumed.

Right: no blank runs again, and each has its own job once the user has done as told. The worker knows both as a sheet's first
blank. With CONTROL=1 the home stays whole."""

from harms import *

with Rig() as rig:
    backed_up(rig)
    blanks = {rows(rig, sheet_of(rig, "ac"))[1], rows(rig, sheet_of(rig, "bc"), "--again")[1]}
    do(rig, RESTORE)
    done = rig.cli("batch", sheet_of(rig, "acbc"), "--resume", ok=False)
    need_starts(rig, a=1, b=1, c=2)
    if not CONTROL:
        need(done.returncode == 1 and "each of them as it was" in done.stderr, f"it says {done.stderr!r}")
        rows(rig, sheet_of(rig, "ac"), "--resume"), rows(rig, sheet_of(rig, "bc"), "--resume")
    joined = rows(rig, sheet_of(rig, "acbc"), "--resume")
    need_starts(rig, a=1, b=1, c=2)
    need(set(joined[1::2]) == blanks, f"the blanks got {joined[1::2]}, and not {blanks}")

"""Two plates each had a blank, `c`. The home is restored, and the two sheets are joined and resumed.

Right: each blank keeps its job. The worker knows both as a sheet's first blank. With CONTROL=1 the home stays whole."""

from harms import *

with Rig() as rig:
    backed_up(rig)
    rows(rig, sheet_of(rig, "ac")), rows(rig, sheet_of(rig, "bc"), "--again")
    do(rig, RESTORE)
    rows(rig, sheet_of(rig, "acbc"), "--resume")
    need_starts(rig, a=1, b=1, c=2)

"""A home is restored from before its worker was upgraded, and leaves a sheet while that worker is off.

Right: each row runs once. The saved card is of 0.5.0, so only the mirrors can say that a request may name its row.
With CONTROL=1 the home stays whole."""

import rig as module
from harms import *

earlier = os.environ.get("SEALRUN_050") or sys.exit(77)
with Rig() as rig:
    module.BINARY = Path(earlier)
    sheet = backed_up(rig)
    module.BINARY = BINARY
    stop(rig), start(rig), rows(rig, sheet)
    do(rig, RESTORE), stop(rig)
    rig.cli("batch", sheet, "--leave", "--wait", "60s")
    start(rig), rows(rig, sheet)
    need_starts(rig, a=1, b=2)

"""0.5.0 runs a sheet, `rsync --delete` takes it out of the home, and all is upgraded.

Right: each row runs once. Only the attribute that 0.5.0 left tells of them. With CONTROL=1 the home stays whole."""

import rig as module
from harms import *

earlier = os.environ.get("SEALRUN_050") or sys.exit(77)
with Rig() as rig:
    try:
        os.setxattr(rig.dir, "user.probe", b"")
    except OSError:
        sys.exit(77)
    module.BINARY = Path(earlier)
    sheet = backed_up(rig)
    rows(rig, sheet)
    do(rig, "rsync -a --delete old/ alice/")
    module.BINARY = BINARY
    stop(rig), start(rig)
    done = rig.cli("batch", sheet, ok=False)
    need_starts(rig, a=1, b=2)
    need(CONTROL or "repair" in done.stderr, f"it says: {done.stderr}")

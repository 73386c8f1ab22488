"""A home is restored from a backup that is older than a sheet without keys. With CONTROL=1 it stays whole."""

import rig as module
from harms import *

EARLIER = Path(os.environ.get("SEALRUN_050") or sys.exit(77))


def case_the_last_release_sent_the_rows_and_the_worker_still_has_their_jobs():
    with Rig() as rig:
        module.BINARY = EARLIER
        sheet = backed_up(rig)
        rows(rig, sheet)
        module.BINARY = BINARY
        stop(rig), start(rig), do(rig, RESTORE)
        rig.cli("batch", sheet, ok=False)
        need_starts(rig, a=1, b=2)


main(globals())

"""A home is restored from before its worker was upgraded, and runs a sheet while it reaches nobody. With CONTROL=1 it stays whole."""

import rig as module
from harms import *

EARLIER = Path(os.environ.get("SEALRUN_050") or sys.exit(77))


def case_each_row_runs_once():
    with Rig() as rig:
        module.BINARY = EARLIER
        sheet = backed_up(rig)
        module.BINARY = BINARY
        stop(rig), start(rig), rows(rig, sheet)
        do(rig, RESTORE), stop(rig), rig.kill("relay0")
        rig.cli("batch", sheet, "--wait", "15s", ok=False)
        rig.start_relay(0), start(rig)
        rig.cli("batch", sheet, "--wait", "60s", ok=False)
        need_starts(rig, a=1, b=2)


def case_a_worker_that_is_still_of_the_last_release_runs_them_in_the_end():
    with Rig() as rig:
        module.BINARY = EARLIER
        sheet = backed_up(rig)
        stop(rig), rig.kill("relay0")
        module.BINARY = BINARY
        rig.cli("batch", sheet, "--wait", "15s", ok=False)
        rig.start_relay(0)
        module.BINARY = EARLIER
        start(rig)
        module.BINARY = BINARY
        rig.cli("batch", sheet, "--wait", "60s", ok=False)
        rows(rig, sheet, "--wait", "60s")
        need_starts(rig, a=1, b=2)


main(globals())

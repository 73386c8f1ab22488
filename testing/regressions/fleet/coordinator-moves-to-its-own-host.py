"""The coordinator's host is enrolled again under a new name, to which the coordinator is then moved. CONTROL=1 does not move it."""

from sites import *


def case_reagents_go_on():
    with Rig() as rig:
        two_instruments(rig), rig.cli("run", "seq", *FC1), rig.kill("seq")
        rig.cli("fleet", "remove", "hub"), enrol(rig, "server", "hub")
        rig.cli("fleet", "coordinator", *([] if os.environ.get("CONTROL") else ["server"]), "--wait", "30s")
        is_turned_away(rig)


main(globals())

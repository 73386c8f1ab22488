"""A worker runs once after an upgrade, and is then off while the host replaces every disk. Its old entries have no signatures."""

import rig as module
from chores import *

if not os.environ.get("SEALRUN_OLD_BIN"):
    print("set SEALRUN_OLD_BIN to the program of 0.3.0")
    raise SystemExit(77)
NEW, OLD = BINARY, Path(os.environ["SEALRUN_OLD_BIN"])


def case_and_the_worker_is_rebuilt_from_the_new_disks():
    module.BINARY = OLD
    with RebootRig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig), work_and_switch_off(rig)
        for node in range(3):
            rig.off(f"relay{node}")
        module.BINARY = NEW
        each(rig.start_relay, range(3))
        start_and_lead(rig, "w"), all_clear(rig), check_results(rig), rig.off("w", reboot=True)
        for node in range(3):
            all_clear(rig), replace_disk(rig, node)
        all_clear(rig), check_return(rig, disk_dies=True)


main(globals())

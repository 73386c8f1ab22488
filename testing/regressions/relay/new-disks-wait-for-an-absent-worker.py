"""The host replaces disks in turn, each after the all-clear. A worker with results and a queue is off throughout."""

from chores import *


def replace(disks, disk_dies):
    with site() as rig:
        work_and_switch_off(rig)
        blobs = lambda node: (rig.dir / f"relay{node}/mirror/blobs").rglob("*")
        fullest_first = sorted(nodes(rig), key=lambda node: -sum(it.stat().st_size for it in blobs(node)))
        for node in fullest_first[:disks]:
            all_clear(rig), replace_disk(rig, node)
        all_clear(rig), check_results(rig), check_return(rig, disk_dies=disk_dies)


def case_two_disks():
    replace(2, disk_dies=False)


def case_all_three_and_then_the_workers_own():
    replace(3, disk_dies=True)


def case_the_third_node_was_being_patched_when_the_reagents_ran():
    with site() as rig:
        rig.off("relay2", reboot=True), work_and_switch_off(rig), rig.start_relay(2)
        for node in (0, 1):
            all_clear(rig), replace_disk(rig, node)
        all_clear(rig), check_return(rig, disk_dies=True)


main(globals())

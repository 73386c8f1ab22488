"""The host adds nodes and retires others. Workers with results and queues are off throughout."""

from chores import *


def refresh(disk_dies):
    with site(spare_nodes=3) as rig:
        work_and_switch_off(rig)
        for _ in range(3):
            add_node(rig), all_clear(rig)
        for node in range(3):
            retire(rig, node), all_clear(rig)
        check_results(rig), check_return(rig, disk_dies=disk_dies)


def case_three_new_nodes_replace_the_old_ones():
    refresh(disk_dies=False)


def case_and_then_the_workers_disk_dies():
    refresh(disk_dies=True)


main(globals())

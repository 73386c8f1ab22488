"""A cluster grows and shrinks again. Workers with results and queues are off throughout."""

from chores import *


def case_three_nodes_become_twelve_and_the_last_three_stay():
    workers = ["w", "x", "y", "z"]
    with site(spare_nodes=9, workers=workers) as rig:
        for worker in workers:
            work_and_switch_off(rig, worker)
        for _ in range(9):
            add_node(rig), all_clear(rig)
        for node in range(9):
            retire(rig, node), all_clear(rig)
        for worker in workers:
            check_results(rig, worker), check_return(rig, worker, disk_dies=worker in workers[2:])


main(globals())

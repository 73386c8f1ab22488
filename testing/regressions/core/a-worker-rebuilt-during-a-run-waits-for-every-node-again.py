"""A worker's disk is lost during a run, and it is rebuilt while every node is up. One node goes down before its first start.
With CONTROL=1 none does."""

from chores import *


def case_one_node_down_stops_no_worker_that_has_caught_up():
    with site() as rig:
        rig.cli("submit", "w", "spend", "tag=long", "seconds=held")
        until(lambda: rig.starts()["long"], "the run")
        kill_with_shims(rig)
        until(lambda: remove_the_workers_folders(rig), "the disk to go")
        rig.cli("worker", "recover", "--dir", rig.folders["w"], rig.addresses["w"])
        if not CONTROL:
            rig.kill("relay2")
        start_and_lead(rig, "w")
        rig.cli("run", "w", "spend", "tag=next", "--wait", "60s")
        need(rig.starts()["long"] == 1, f"the starts are {rig.starts()}")


main(globals())

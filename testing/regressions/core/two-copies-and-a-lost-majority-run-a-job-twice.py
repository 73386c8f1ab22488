"""A worker is cut off and recovered elsewhere. Both nodes that know of that lose their disks, and the original returns."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_cut_off_original_does_not_go_on_after_most_mirrors_are_lost():
    with Rig(relays=3) as rig:
        line = worker_behind_a_line(rig)
        a_copy_runs_fc1_without_node_2(rig, line)
        for index in range(1 + TRIGGER):
            shutil.rmtree(rig.dir / f"relay{index}")
        for index in range(3):
            rig.start_relay(index)
        line.is_cut = False
        rig.cli("run", "w", *FC1, user="laptop", ok=False)
        started_once(rig)


main(globals())

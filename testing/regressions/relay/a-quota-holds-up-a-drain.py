"""A node is drained while an institute is over its quota, and its worker is off."""

from chores import *


def case_the_data_moves_and_is_charged_where_it_lies():
    with site(spare_nodes=1) as rig:
        work_and_switch_off(rig)
        if not CONTROL:
            rig.cli("relay", "token", "quota", "--dir", rig.dir / "relay0", "ox", "--storage", "1KiB")
        fullest = max(nodes(rig), key=lambda node: metric(rig.ports[node], "mirror_blob_bytes"))
        add_node(rig)
        rig.cli("relay", "drain", "--dir", rig.dir / f"relay{fullest}", "--wait", "120s")
        stored = lambda node: metric(rig.ports[node], 'institute_stored_bytes{institute="ox"}')
        until(lambda: stored(3) > 0, "the new node's account", 60)
        until(lambda: stored(fullest) == 0, "the drained node's room", 180)
        rig.off(f"relay{fullest}"), check_results(rig)


main(globals())

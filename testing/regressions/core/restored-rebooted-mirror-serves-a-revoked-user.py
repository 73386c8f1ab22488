"""Node 2 misses a revocation, node 0 goes back to a snapshot and reboots, and node 1 and the worker are off. The control does not reboot."""

from steps import *
from volumes import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_revocation_outlasts_a_snapshot_of_one_node():
    with Machines(relays=3) as rig:
        volume = node_on_a_volume(rig, 0)
        rig.add_worker("w", rig.add_user())
        rig.add_colleague("bob")
        rig.cli("submit", "w", "reagent", "tag=S1", "bytes=300000", "seconds=1", "--key", "FC1", user="bob")
        time.sleep(15)
        rig.kill("relay0"), volume.snapshot(), rig.start_relay(0)
        time.sleep(3)
        rig.kill("relay2")
        rig.cli("worker", "revoke", "--dir", rig.folders["w"], "bob")
        time.sleep(3)
        stop(rig), rig.kill("relay0"), rig.kill("relay1"), volume.roll_back()
        if TRIGGER:
            rig.reboot("relay0")
        rig.start_relay(0), rig.start_relay(2)
        time.sleep(3)
        need(not reads(rig, "bob", "w/FC1", "S1"), "Bob fetched a result after his revocation was confirmed")


main(globals())

"""The only node goes back to a snapshot from before a worker's ticket was made, and reboots. That worker has run a key and is
off, and the other has been off since before the snapshot. CONTROL=1 only reboots."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_worker_that_never_heard_of_the_other():
    with Machines() as rig:
        volume = node_on_a_volume(rig, 0)
        fleet_with_a_hub(rig), invite(rig, "bob")
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", user="bob")
        rig.kill("seq")
        rig.kill("relay0"), volume.snapshot(), rig.start_relay(0)
        add_fleet_worker(rig, "seq2")
        rig.cli("run", "seq2", *FC1)
        rig.kill("seq2"), rig.kill("relay0"), rig.reboot("relay0")
        CONTROL or volume.roll_back()
        rig.start_relay(0), rig.start_worker("seq")
        rig.job("run", "seq", *FC1[:-1], "90s", user="bob")
        stays_spent(rig, "seq", "seq2")


main(globals())

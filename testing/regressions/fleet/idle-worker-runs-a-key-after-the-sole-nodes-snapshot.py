"""The only node's volume goes back to a snapshot and its machine reboots. A claim's worker is off, and the second worker has
been off since before the snapshot. CONTROL=1 only reboots."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_worker_that_saw_nothing_after_the_snapshot():
    with Machines() as rig:
        volume = node_on_a_volume(rig, 0)
        two_instruments(rig)
        rig.kill("seq2")
        rig.kill("relay0"), volume.snapshot(), rig.start_relay(0)
        rig.cli("run", "seq", *FC1, user="ada")
        rig.kill("seq"), rig.kill("relay0"), rig.reboot("relay0")
        CONTROL or volume.roll_back()
        rig.start_relay(0), rig.start_worker("seq2")
        run_new_work(rig, "seq2", 40, user="bob")
        rig.job("run", "seq2", *FC1[:-1], "15s", user="bob")
        stays_spent(rig)


main(globals())

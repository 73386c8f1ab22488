"""The only node goes back to a snapshot from before a claim, whose worker is off. The control does not go back."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_fleets_key_outlasts_a_snapshot_of_the_only_node():
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        two_instruments(rig)
        rig.kill("relay0"), volume.snapshot(), rig.start_relay(0)
        rig.cli("run", "seq", *FC1, user="ada")
        rig.kill("seq"), rig.kill("relay0")
        if TRIGGER:
            volume.roll_back()
        rig.start_relay(0)
        run_new_work(rig, "seq2", 40, user="bob")
        rig.cli("run", "seq2", *FC1, user="bob", ok=False)
        stays_spent(rig)


main(globals())

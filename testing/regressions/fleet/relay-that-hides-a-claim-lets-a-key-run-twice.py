"""The relay's host answers from a copy of its store that lacks a claim. Both workers' disks are intact."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_fleets_key_outlasts_a_relay_that_hides_its_claim():
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        two_instruments(rig)
        with hidden_afterwards(rig, volume, TRIGGER):
            rig.cli("run", "seq", *FC1, user="ada")
            rig.kill("seq")  # It would claim the key again.
        rig.cli("run", "seq2", *FC1, user="bob", ok=False)
        stays_spent(rig)


main(globals())

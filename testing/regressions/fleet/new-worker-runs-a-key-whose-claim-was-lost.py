"""The only node loses its disk while a claim's worker is off, and then a new worker joins. The control keeps the disk."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_new_worker_does_not_run_a_key_whose_claim_was_lost():
    with Rig() as rig:
        fleet_with_a_hub(rig)
        rig.cli("run", "seq", *FC1)
        rig.kill("seq")
        if TRIGGER:
            empty_node(rig, 0)
        add_fleet_worker(rig, "seq2"), invite(rig, "bob")
        rig.cli("run", "seq2", *FC1, user="bob", ok=False)
        stays_spent(rig)


main(globals())

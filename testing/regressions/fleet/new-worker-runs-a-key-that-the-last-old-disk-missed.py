"""Node 2 misses a claim, and nodes 0 and 1 lose their disks while the claim's worker is off. Then a new worker joins.
In the control only node 0 does."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_new_worker_after_the_loss_of_most_disks():
    with Rig(relays=3) as rig:
        fleet_with_a_hub(rig)
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm")
        rig.kill("relay2")
        rig.cli("run", "seq", *FC1)
        rig.kill("seq"), rig.kill("relay0"), rig.kill("relay1")
        for index in range(1 + TRIGGER):
            shutil.rmtree(rig.dir / f"relay{index}")
        for index in range(3):
            rig.start_relay(index)
        add_fleet_worker(rig, "seq2"), invite(rig, "bob")
        rig.cli("run", "seq2", *FC1, user="bob", ok=False)
        stays_spent(rig)


main(globals())

"""Node 2 misses a claim, node 0 goes back to a snapshot, and node 1 is down for 20 s."""

from steps import *
from volumes import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_fleets_key_outlasts_one_rolled_back_node():
    with Rig(relays=3) as rig:
        volume = node_on_a_volume(rig, 0)
        fleet(rig)
        add_fleet_worker(rig, "seq2")
        invite(rig, "ada"), invite(rig, "bob")
        for worker in ("seq", "seq2"):
            rig.cli("run", worker, "reagent", f"tag=warm-{worker}", "--key", f"warm-{worker}")
        rig.kill("relay0"), volume.snapshot(), rig.start_relay(0)
        time.sleep(3)
        rig.kill("relay2")
        rig.cli("run", "seq", "reagent", "tag=FC1", "--key", "FC1", "--wait", "60s", user="ada")
        time.sleep(12)
        rig.kill("relay0"), rig.kill("relay1")
        if TRIGGER:
            volume.roll_back()
        rig.start_relay(0), rig.start_relay(2)
        again = ("run", "seq2", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s")
        rig.job(*again, user="bob")
        rig.start_relay(1)
        job = rig.job(*again, user="bob")
        need(
            rig.starts()["FC1"] == 1 and job["state"] == "conflict",
            f"FC1 started {rig.starts()['FC1']} times, and Bob's job is {job['state']}",
        )


main(globals())

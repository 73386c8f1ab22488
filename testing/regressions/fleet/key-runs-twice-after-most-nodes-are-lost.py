"""Node 2 misses a claim, and nodes 0 and 1 lose their disks. Both workers' disks are intact."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_fleets_key_outlasts_the_loss_of_most_nodes():
    with Rig(relays=3) as rig:
        two_instruments(rig)
        rig.kill("relay2")
        rig.cli("run", "seq", *FC1, user="ada")
        rig.kill("relay0"), rig.kill("relay1")
        for index in range(1 + TRIGGER):
            shutil.rmtree(rig.dir / f"relay{index}")
        for index in range(3):
            rig.start_relay(index)
        run_new_work(rig, "seq", 40, user="ada")
        time.sleep(12)
        rig.cli("run", "seq2", *FC1, user="bob", ok=False)
        is_turned_away(rig)


main(globals())

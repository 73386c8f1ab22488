"""The second worker's journal is on the lab's own mirror. Node 2 misses a claim, and nodes 0 and 1 lose their disks while
the claim's worker is off. In the control only node 0 does."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_worker_with_its_own_mirror_notices_that_most_nodes_lost_claims():
    with Rig(relays=3) as rig:
        two_instruments(rig)
        rig.spawn("own", "mirror", "--dir", rig.dir / "own", *rig.relay_flags(None))
        until(lambda: (rig.dir / "own.out").read_text().strip(), "the mirror's address")
        own = (rig.dir / "own.out").read_text().split()[0]
        rig.cli("worker", "mirrors", "--dir", rig.dir / "seq2", "--use", own)
        rows = lambda: rig.job("worker", "status", "--dir", rig.dir / "seq2")["journal"]["mirrors"]
        until(lambda: [row["address"] for row in rows()] == [own], "the move", 60)
        rig.kill("relay2")
        rig.cli("run", "seq", *FC1, user="ada")
        rig.kill("seq"), rig.kill("relay0"), rig.kill("relay1")
        for index in range(1 + TRIGGER):
            shutil.rmtree(rig.dir / f"relay{index}")
        for index in range(3):
            rig.start_relay(index)
        run_new_work(rig, "seq2", 40, user="bob")
        rig.cli("run", "seq2", *FC1, user="bob", ok=False)
        stays_spent(rig)


main(globals())

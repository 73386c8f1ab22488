"""The second worker's journal is on the lab's own mirror. The relay loses its disk while a claim's worker is off. The control keeps the disk."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_worker_with_its_own_mirror_notices_that_the_relay_lost_claims():
    with Rig() as rig:
        two_instruments(rig)
        rig.spawn("own", "mirror", "--dir", rig.dir / "own", *rig.relay_flags(None))
        until(lambda: (rig.dir / "own.out").read_text().strip(), "the mirror's address")
        own = (rig.dir / "own.out").read_text().split()[0]
        rig.cli("worker", "mirrors", "--dir", rig.dir / "seq2", "--use", own)
        rows = lambda: rig.job("worker", "status", "--dir", rig.dir / "seq2")["journal"]["mirrors"]
        until(lambda: [row["address"] for row in rows()] == [own], "the move", 60)
        rig.cli("run", "seq", *FC1, user="ada")
        rig.kill("seq")
        if TRIGGER:
            empty_node(rig, 0)
        run_new_work(rig, "seq2", 40, user="bob")
        rig.cli("run", "seq2", *FC1, user="bob", ok=False)
        stays_spent(rig)


main(globals())

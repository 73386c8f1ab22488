"""A grant that runs out while its worker is off goes on serving results."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_an_expired_grant_reads_nothing_while_the_worker_is_off():
    with Rig(relays=3) as rig:
        fleet(rig)
        rig.cli("fleet", "status", "--wait", "20s")
        began = time.monotonic()
        invite(rig, "bob", "--for", "25s")
        rig.cli("submit", "seq", "reagent", "tag=S1", "bytes=300000", "seconds=1", "--key", "FC1", user="bob")
        time.sleep(18)
        if not CONTROL:
            rig.kill("seq")
        time.sleep(began + 65 - time.monotonic())
        rig.cli("fleet", "status")
        need(
            not reads(rig, "bob", "seq/FC1", "S1"),
            "40 s after his grant's end, with every clock right, bob fetched the result",
        )


if __name__ == "__main__":
    main(globals())

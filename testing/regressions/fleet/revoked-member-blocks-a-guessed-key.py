"""Ada is revoked. With a program of her own, she then claims the next flow cell's barcode."""

from claims import *

TRIGGER = not os.environ.get("CONTROL")
TURN = 1


def take(program, identity, key):
    kind, turn = program.claim(identity, "hub", key, 0)
    if kind == TURN:
        program.claim(identity, "hub", key, turn)


def case_a_revoked_member_cannot_block_a_reagent():
    with Rig() as rig:
        fleet_with_a_hub(rig)
        invite(rig, "ada")
        ada = Member(rig, Identity.read(rig.dir / "ada/identity"), "hub")
        rig.cli("fleet", "revoke", "ada", "--wait", "20s")
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm")
        take(ada, Identity.read(rig.dir / "hub/identity"), "FC0")
        job = rig.job("run", "seq", "reagent", "tag=FC0", "--key", "FC0")
        need(job["claimed_by"] == "hub", "set-up: with a worker's key, her program should take a key")
        with contextlib.suppress(TimeoutError):  # The coordinator may ignore her.
            take(ada, Identity.read(rig.dir / "ada/identity"), "FC1" if TRIGGER else "FC2")
        job = rig.job("run", "seq", *FC1)
        need(job["state"] == "succeeded", f"FC1 has run nowhere, and its job is {job['state']}")


main(globals())

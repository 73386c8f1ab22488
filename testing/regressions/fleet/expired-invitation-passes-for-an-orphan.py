"""With a program of her own, Eve hands the coordinator an expired invitation's use as if another coordinator had ordered it."""

from blake3 import blake3
from claims import *

TRIGGER = not os.environ.get("CONTROL")
ORPHAN = 2


def signed_by(folder):
    with Rig() as rig:
        two_administrators(rig), rig.add_user("eve")
        rig.cli("fleet", "revoke", "bob", "--wait", "60s")
        _, membership, seed = read_invitation(
            rig.cli("fleet", "invite", "ada", "--ttl", "1s").stdout.strip()
        )[:3]
        time.sleep(1)
        orderer, eve = (
            Identity.read(rig.dir / it / "identity") for it in (folder if TRIGGER else "eve", "eve")
        )
        body = wire.encode([membership[0], membership[5], succession(membership[2], Identity(seed), eve)])
        entry = [body, orderer.key_proof, orderer.sign("sealrun/1/fleet/entry", blake3(body).digest())]
        _, page = ask(rig, eve, "hub", 0, [LOG, [membership[5], [], [[ORPHAN, entry]]]])
        return bool(page[3])


def case_only_a_coordinators_key_counts():
    need(signed_by("hub") == TRIGGER, "set-up: with the coordinator's key, her program should get her in")
    need(not signed_by("bob"), "a revoked administrator let Eve in")
    need(not signed_by("seq"), "a worker that was never the coordinator let Eve in")


main(globals())

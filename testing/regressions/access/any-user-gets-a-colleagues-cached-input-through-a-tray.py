"""Inputs have no readers. But a user's tray adopts any cached segment that they name, and they may then name its readers."""

from peeking import *


def leave_an_item(rig, user, worker, blobs):
    """As `--leave` announces an upload. The mirror cannot read the letter."""
    lane = Lane(rig, user, CONTROL_LANE)
    cover, letter = [worker, 3_600_000, blobs, False], os.urandom(1200)
    name = wire.labelled("sealrun/1/item", user.party.address + blake3(wire.encode(cover)).digest() + letter)
    item = [cover, user.key_proof, letter, user.sign("sealrun/1/leave", name)]
    for mirror in lane.mirrors():
        lane.send(mirror, CONTROL_LANE, [40], wire.encode(item))
        next(lane.envelopes(10), None)


def keep_in_the_tray(rig, user, worker, blob, count):
    bulk = Lane(rig, user, BULK_LANE)
    readers = [bytes(24) + b"\x7f" + bytes(7), user.party.address]
    for mirror, sealing in bulk.mirrors().items():
        order = [
            1,
            [[blob, count, 0, blake3(wire.encode(readers)).digest()]],
            None,
            [readers],
            None,
            False,
            None,
            worker,
        ]
        bulk.send(mirror, BULK_LANE, Session(user, mirror, sealing).call(order))
        next(bulk.envelopes(10), None)
    return bytes(8) + wire.labelled("sealrun/1/tray", worker + user.party.address)[8:]


def case_a_user_who_has_the_proof():
    with Rig(relays=3) as rig:
        worker = from_text(rig.add_worker("w", rig.add_user(), tasks=DIGEST))
        rig.add_colleague("bob")
        (rig.dir / "patients.bin").write_bytes(secret := os.urandom(2 << 20))
        job = rig.job("run", "w", "digest", "reads=patients.bin", "--private", "--wait", "60s")
        need(job.get("state") == "succeeded", f"set-up: {job}")
        proof = json.loads(rig.cli("proof", job["job"]).stdout)
        # The worker would drop the item within seconds, and a loop would have to race with that.
        rig.kill("w")

        kind, tree = wire.decode(wire.decode(bytes.fromhex(proof["request"]))[0])[9]
        need(kind == 2, "set-up: the input should be a tree")
        bob, segment = identity_of(rig, "bob"), segments_of(tree)[0]
        need(not pull(rig, bob, worker, segment), "the mirrors serve an input under its worker's name")
        if not os.environ.get("CONTROL"):
            leave_an_item(rig, bob, worker, [[segment[0], segment[2]]])
        stored = pull(rig, bob, keep_in_the_tray(rig, bob, worker, segment[0], segment[2]), segment)
        need(
            not stored or only_file(tree, stored) != secret,
            "Bob has all 2 MiB of Alice's private input, in the clear",
        )
        need(not stored, "Bob has the input's segment")


main(globals())

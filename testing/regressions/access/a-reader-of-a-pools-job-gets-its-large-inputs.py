"""A reader may see a job's result, its parameters and its small inputs. A pool's mirrors also serve them its large ones."""

from peeking import *


def case_a_reader_asks_the_mirrors():
    with Rig(relays=3) as rig:
        make_pool(rig, [1]), invite(rig, "bob")
        target = "ws0" if os.environ.get("CONTROL") else "cpu"
        (rig.dir / "patients.bin").write_bytes(secret := os.urandom(2 << 20))
        job = rig.job("run", target, "digest", "reads=patients.bin", "--reader", "bob", "--wait", "60s")
        need(job.get("state") == "succeeded", f"set-up: {job}")

        worker = address_in(rig, target)
        kind, tree = request_of(rig, "bob", worker, job["job"])[9]
        need(kind == 2, "set-up: the input should be a tree")
        stored = pull(rig, identity_of(rig, "bob"), worker, segments_of(tree)[0])
        need(
            not stored or only_file(tree, stored) != secret,
            "Bob has all 2 MiB of Alice's input, in the clear",
        )
        need(not stored, "Bob has the input's segment")


main(globals())

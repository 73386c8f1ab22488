"""A request's holder can seal pieces of its segments, whose IDs recur. The worker takes a pushed piece from anybody."""

from peeking import *

SEQUENCE = shell_task("sequence", 'md5sum < "$1"', "panel", more="require_key = true")


def case_a_published_proof():
    with Rig(relays=3) as rig:
        worker = from_text(rig.add_worker("w", rig.add_user(urls=Line(rig, rtt_s=0.05).urls), tasks=SEQUENCE))
        (rig.dir / "panel.bin").write_bytes(os.urandom(8 * PIECE + 100))
        run = lambda key: rig.job("run", "w", "sequence", "panel=panel.bin", "--key", key, "--wait", "40s")
        proof = json.loads(rig.cli("proof", run("FCA")["job"]).stdout)
        # As after 7 days, the input leaves the cache.
        rig.cli("delete", "w/FCA")
        until(
            lambda: not any(it.stat().st_size > PIECE for it in (rig.dir / "w/blobs").iterdir()),
            "the eviction",
        )

        tree = wire.decode(wire.decode(bytes.fromhex(proof["request"]))[0])[9][1]
        (blob, key, count), size = segments_of(tree)[0], tree[2][0][1]
        sealer = AESGCM(os.urandom(32) if os.environ.get("CONTROL") else key)
        aad = wire.labelled("sealrun/1/blob-id", key)[:16]
        false = sealer.encrypt((count - 1).to_bytes(12, "big"), bytes(size % PIECE), aad)
        lane, is_over = Lane(rig, Identity(os.urandom(32)), BULK_LANE), threading.Event()

        def push():
            while not is_over.wait(0.001):
                lane.send(worker, BULK_LANE, [3, wire.encode([5, blob, count - 1])], false)

        threading.Thread(target=push, daemon=True).start()
        jobs = [run(key) for key in ("FCB", "FCC", "FCD")]
        is_over.set()
        ends = [(it.get("state"), it.get("note")) for it in jobs]
        need(all(state == "succeeded" for state, _ in ends), f"Alice's next jobs: {ends}")


main(globals())

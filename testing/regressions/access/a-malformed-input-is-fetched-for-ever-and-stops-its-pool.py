"""A worker fails a job whose manifest has a wrong hash. A pool's member takes that for damage, and fetches the input again."""

from peeking import *


def case_one_wrong_hash():
    with Rig() as rig:
        make_pool(rig, [1]), invite(rig, "bob")
        target = "ws0" if os.environ.get("CONTROL") else "cpu"
        (rig.dir / "reads.bin").write_bytes(os.urandom(2 << 20))
        sound = rig.job("run", target, "digest", "reads=reads.bin", "--wait", "60s", user="bob")["job"]

        worker, bob = address_in(rig, target), identity_of(rig, "bob")
        fields = request_of(rig, "bob", worker, sound)
        fields[5], tree = os.urandom(16), fields[9][1]
        # The manifest is consistent, but gives the file's one chunk a key that does not open it.
        tree[3][1] = tree[3][1][:-42] + bytes(32) + tree[3][1][-10:]
        body = wire.encode(fields, 5)
        job = wire.labelled(wire.REQUEST, body)
        with link.dial([f"--relay={rig.urls[0]}"], bob) as line:
            caller = Caller(line, bob, worker)

            def is_accepted():
                caller.ask(caller.own, [[2, [body, [], bob.sign(wire.REQUEST, job)]]]), caller.card()
                return caller.statements[job]

            until(is_accepted, "set-up: the receipt", 60)

        time.sleep(5)
        others = rig.job("run", target, "spend", "tag=A", "--wait", "65s").get("state")
        rig.cli("jobs", "--worker", target, user="bob")
        own = rig.job("status", job.hex(), user="bob").get("state")
        fetches = (rig.dir / "ws0.err").read_text().count("found damage")
        need(
            (own, others) == ("failed", "succeeded"),
            f"Bob's job is {own}, and Alice's {others}; ws0 has found damage {fetches} times",
        )


main(globals())

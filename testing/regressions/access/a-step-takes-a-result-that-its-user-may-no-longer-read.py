"""A step reads with its user's rights. Any worker that the user names can say that a result lies here, and nothing checks that."""

from posing import *

COPY = shell_task("digest", 'cp "$1" data.bin', "reads")


def case_a_former_reader():
    with Rig(relays=3) as rig:
        rig.add_user(), found_with_a_hub(rig), add_fleet_worker(rig, "seq", COPY)
        rig.cli("fleet", "allow", "staff"), rig.cli("fleet", "allow", "trial")
        invite(rig, "bob", "--group", "staff", "--group", "trial")
        rig.cli("fleet", "status", "--wait", "60s")
        job = rig.job("run", "seq", "spend", "tag=A", "bytes=2000000", "--reader", "@trial", "--out", "A")[
            "job"
        ]
        # Bob looks at the job, and fetches nothing.
        rig.cli("jobs", "--worker", "seq", "--shared", user="bob"), rig.cli("status", job, user="bob")
        outcome = wire.decode(
            wire.decode(bytes.fromhex(json.loads(rig.cli("proof", job, user="bob").stdout)["outcome"]))[0]
        )[2][1]
        rig.cli("fleet", "group", "trial", "--remove", "bob", "--wait", "60s")
        honest = rig.job(
            "run", "seq", "digest", f"reads=sealrun://seq/{job}/data.bin", "--wait", "30s", user="bob"
        )
        need(honest.get("state") != "succeeded", "an ordinary step took the result")

        seq, bob = address_in(rig, "seq"), identity_of(rig, "bob")
        ran_on = None if os.environ.get("CONTROL") else ["seq", seq, bytes.fromhex(job), bytes(32)]
        lie = [1, [*(outcome + [None] * 13)[:13], ran_on]]

        def answer(poser, message):
            return (
                [[27, message[1], [poser.statement(message[2], lie), None, []]]] if message[0] == 27 else []
            )

        with link.dial([f"--relay={rig.urls[0]}"], bob) as line:
            caller = Caller(line, bob, seq)
            request = step(bob, caller.card(), seq, Poser(rig, answer).address, os.urandom(32), "data.bin")
            caller.ask(caller.own, [[2, request]])
            caller.listen(lambda: any(caller.statements.values()))
        rig.cli("jobs", "--worker", "seq", user="bob")
        own = wire.labelled(wire.REQUEST, request[0]).hex()
        done = rig.cli("fetch", own, "--out", "taken", "--wait", "15s", user="bob", ok=False)
        need(done.returncode in (0, 10, 14), f"set-up: {done.stderr}")
        need(not rig.intact("A", "taken"), "Bob has the whole result, after he was taken out of its group")


main(globals())

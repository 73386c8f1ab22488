"""A user has used up her 512 cancels with far deadlines, and leaves one more while the worker is off, from a machine with 0.5.0 whose clock is 100 days
ahead. The owner then changes the worker's mirrors. With CONTROL=1 she has used only 500."""

import rig as harness
from mirrors import *
from outside import link, wire
from outside.caller import Caller
from outside.session import Identity, from_text

OLD = Path(os.environ.get("SEALRUN_050") or sys.exit(77))


def cancel_far_ahead(rig, count):
    alice, worker = Identity.read(rig.dir / "alice/identity"), from_text(rig.addresses["w"])
    with link.dial([f"--relay={rig.urls[0]}"], alice) as line:
        caller = Caller(line, alice, worker)
        card = caller.card()
        for _ in range(count):
            head = [alice.party.address, worker, card.epoch, card.grant, card.time + 100 * 86400_000]
            body = wire.encode([*head, os.urandom(16), "spend", {"tag": "x"}])
            signature = alice.sign(wire.REQUEST, wire.labelled(wire.REQUEST, body))
            caller.ask(caller.own, [[4, [body, [], signature]]]), caller.card()


def case_the_mirrors_change():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user()), rig.cli("tasks", "w")
        cancel_far_ahead(rig, 500 if os.environ.get("CONTROL") else 512)
        harness.BINARY = OLD
        second_machine(rig), rig.cli("run", "w", "spend", "tag=warm", user="laptop")
        harness.BINARY = BINARY
        time.sleep(2), stop(rig)
        env = fake_clock(rig)
        set_clock(rig, "+100d")
        harness.BINARY = OLD
        code = rig.spawn("cancel", "cancel", "w/FC1", "--wait", "10s", user="laptop", env=env).wait(120)
        harness.BINARY = BINARY
        need(code == 14, f"set-up: the cancel exited {code}")
        start(rig), time.sleep(3)
        own = mirror(rig, "own")
        rig.cli("worker", "mirrors", "--dir", rig.folders["w"], "--use", own, ok=False)
        members = lambda: [
            it["address"] for it in status(rig)["journal"]["mirrors"] if it["role"] == "member"
        ]
        end = time.monotonic() + 60
        while members() != [own] and time.monotonic() < end:
            time.sleep(0.5)
        why = status(rig)["journal"]["waiting_for"]
        need(members() == [own], f"the mirrors have not changed in 60 s, and the journal waits for {why}")


main(globals())

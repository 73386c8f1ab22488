from outside import link, wire  # testing/outside, the client that was written from the specification.
from outside.caller import Caller
from outside.session import Identity, from_text
from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_refused_and_cancelled_requests_leave_the_journal_in_time():
    """500 requests for an unknown task and 500 cancels, each with a deadline 100 years ahead."""
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), env=fake_clock(rig))
        rig.cli("tasks", "w")
        alice, worker = Identity.read(rig.dir / "alice/identity"), from_text(rig.addresses["w"])
        with link.dial([f"--relay={rig.urls[0]}"], alice) as line:
            caller = Caller(line, alice, worker)
            card = caller.card()
            deadline = card.time + (36500 * 86400_000 if TRIGGER else 3600_000)
            for verb, task in [(2, "nosuch"), (4, "spend")] * 500:
                body = wire.encode(
                    [
                        alice.party.address,
                        worker,
                        card.epoch,
                        card.grant,
                        deadline,
                        os.urandom(16),
                        task,
                        {"tag": "x"},
                    ]
                )
                caller.ask(
                    caller.own,
                    [[verb, [body, [], alice.sign(wire.REQUEST, wire.labelled(wire.REQUEST, body))]]],
                )
                caller.card()
        pass_days(rig, 18)
        lines = rig.cli("worker", "metrics", "--dir", rig.folders["w"]).stdout.splitlines()
        size = next(
            int(float(line.split()[1])) for line in lines if line.startswith("sealrun_worker_journal_bytes")
        )
        need(size < 50_000, f"the journal still has {size} bytes after 18 days")
        return f"{size} bytes"


main(globals())

"""A request with a field of a later release must not run, and one beside an unknown message must."""

from outside import link, wire
from outside.caller import Caller
from outside.session import Identity, from_text
from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def starts_after(more_fields, more_messages):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("tasks", "w")
        alice, worker = Identity.read(rig.dir / "alice/identity"), from_text(rig.addresses["w"])
        with link.dial([f"--relay={rig.urls[0]}"], alice) as line:
            caller = Caller(line, alice, worker)
            card = caller.card()
            fields = [
                alice.party.address,
                worker,
                card.epoch,
                card.grant,
                card.time + 3600_000,
                os.urandom(16),
                "spend",
                {"tag": "S1"},
            ]
            body = wire.encode(fields + more_fields)
            caller.ask(
                caller.own,
                [
                    [2, [body, [], alice.sign(wire.REQUEST, wire.labelled(wire.REQUEST, body))]],
                    *more_messages,
                ],
            )
            caller.card(), time.sleep(4)
        return rig.starts()["S1"]


def case_an_unknown_field_is_refused():
    starts = starts_after([] if CONTROL else [None] * 40 + ["a condition"], [])
    need(starts == CONTROL, f"it started {starts} times")


def case_an_unknown_message_is_skipped_alone():
    need(starts_after([], [] if CONTROL else [[99, 1]]) == 1, "the request beside it was dropped")


main(globals())

"""Bob removes Alice while the worker is off. The node loses its disk, and Alice is the first to call."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_past_administrator_cannot_refill_an_empty_relay():
    with Rig() as rig:
        two_administrators(rig)
        rig.kill("seq")
        stored(rig, "fleet", "revoke", "admin", user="bob")
        if TRIGGER:
            empty_node(rig, 0)
        need(not alice_lets_a_guest_run(rig), "a guest whom Alice invited after her removal started FC1")


main(globals())

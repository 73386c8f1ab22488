"""Bob removes Alice while the worker is off. The relay's host hides that, and takes her next roster."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_removed_administrator_lets_nobody_in():
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        two_administrators(rig)
        rig.kill("seq")
        with hidden_afterwards(rig, volume, TRIGGER):
            stored(rig, "fleet", "revoke", "admin", user="bob")
        need(not alice_lets_a_guest_run(rig), "a guest whom Alice invited after her removal started FC1")


main(globals())

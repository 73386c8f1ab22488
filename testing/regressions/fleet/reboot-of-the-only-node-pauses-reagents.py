"""The only node reboots, again and again. Reagents go on with nobody's help, also while a worker is off."""

from sites import *


def reboot(rig):
    rig.kill("relay0"), rig.reboot("relay0"), rig.start_relay(0)


def run(rig, key):
    rig.cli("run", "seq2", "reagent", f"tag={key}", "--key", key, "--wait", "60s")


def case_reagents_go_on_by_themselves():
    with Machines() as rig:
        two_instruments(rig)
        rig.cli("run", "seq", *FC1, user="ada")
        reboot(rig), run(rig, "all-on")
        rig.kill("seq"), reboot(rig), run(rig, "one-off")
        is_turned_away(rig)

        rig.kill("relay0"), rig.start_relay(0)
        rig.kill("seq2"), rig.start_worker("seq2")
        run(rig, "no-reboot")
        reboot(rig), rig.start_worker("seq"), run(rig, "back")


main(globals())

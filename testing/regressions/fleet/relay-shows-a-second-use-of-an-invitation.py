"""Ada joins while the worker is off. The relay's host hides that, and somebody else uses her invitation."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_an_invitation_is_used_once_whatever_the_relay_shows():
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        fleet_with_a_hub(rig)
        rig.cli("run", "seq", "spend", "tag=warm")
        invitation = rig.cli("fleet", "invite", "ada").stdout.strip()
        rig.kill("seq")
        with hidden_afterwards(rig, volume, TRIGGER):
            rig.cli("join", invitation, user="ada")
        rig.cli("join", invitation, user="other", ok=False)
        rig.start_worker("seq")
        rig.cli("run", "seq", *FC1, user="other", ok=False)
        need(not rig.starts()["FC1"], "the second user of an invitation started FC1")


main(globals())

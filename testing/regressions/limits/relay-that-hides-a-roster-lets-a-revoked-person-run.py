"""Ada is revoked while the worker is off. The relay's host then answers from a copy of its store from before."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_revocation_outlasts_a_relay_that_hides_it():
    with Rig() as rig:
        volume = node_on_a_volume(rig, 0)
        fleet(rig), invite(rig, "ada")
        rig.cli("run", "seq", "spend", "tag=warm", user="ada")
        rig.kill("seq")
        with hidden_afterwards(rig, volume, TRIGGER):
            stored(rig, "fleet", "revoke", "ada")
        rig.start_worker("seq")
        rig.cli("run", "seq", *FC1, user="ada", ok=False)
        need(not rig.starts()["FC1"], "Ada started FC1 after she was revoked")


main(globals())

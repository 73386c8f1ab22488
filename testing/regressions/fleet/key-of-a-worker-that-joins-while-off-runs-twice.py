"""A worker has run FC1 by itself, and is enrolled while it is off. CONTROL=1 then runs `fleet status`."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_coordinator_waits_for_it_from_the_moment_that_it_has_joined():
    with Rig(relays=3) as rig:
        fleet_with_a_hub(rig), invite(rig, "bob")
        rig.cli("run", "seq", "reagent", "tag=warm", "--key", "warm", user="bob")
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", *FC1)
        rig.kill("w"), enrol(rig, "w", "w")
        CONTROL and rig.cli("fleet", "status")
        rig.job("run", "seq", *FC1[:-1], "8s", user="bob")
        stays_spent(rig, "seq", "w")


main(globals())

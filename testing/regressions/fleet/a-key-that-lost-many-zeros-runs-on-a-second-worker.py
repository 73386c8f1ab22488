"""A reagent's key loses nine zeros around two numbers, and goes to another worker of the fleet. CONTROL=1 makes them eight."""

from sites import *

FIRST = "A00001-00002" if os.environ.get("CONTROL") else "A00001-000002"


def case_the_fleet_knows_the_key_without_its_zeros():
    with Rig() as rig:
        two_instruments(rig)
        rig.cli("run", "seq2", "reagent", "tag=FC1", "--key", FIRST, "--wait", "60s", user="ada")
        rig.cli("run", "seq", "reagent", "tag=FC1", "--key", "A1-2", "--wait", "60s", ok=False)
        started_once(rig)


main(globals())

"""Bob has run FC1 on the fleet's `seq`. Alice gets a conflict from the fleet's `two`, and then tries `w`, which is in no fleet.
CONTROL=1: she gets her conflict from `seq`."""

from steps import *


def case_a_home_that_was_told_that_the_key_is_spent_stops_it():
    with Rig() as rig:
        small_fleet(rig)
        add_fleet_worker(rig, "two")
        rig.add_worker("w", rig.cli("address").stdout.strip())
        invite(rig, "bob")
        work = ["reagent", "tag=a", "--key", "FC1", "--wait", "20s"]
        until(lambda: rig.cli("run", "seq", *work, user="bob", ok=False).returncode == 0, "Bob's run")
        first = rig.job("run", "seq" if os.environ.get("CONTROL") else "two", *work)
        need(first["rc"] == 16, f"harness: {first}")
        job = rig.job("run", "w", *work)
        need(
            rig.starts()["a"] == 1,
            f"after {first['note']!r}: exit {job['rc']}, and {rig.starts()['a']} starts",
        )


main(globals())

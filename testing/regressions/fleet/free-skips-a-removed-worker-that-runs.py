"""`fleet free` overrules a worker that was taken out of the fleet but still runs, and never tells it."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_removed_worker_never_starts_a_key_that_was_freed():
    with Rig(relays=3) as rig:
        # Alice's own worker joins her fleet, and keeps its local user.
        rig.add_worker("old", rig.add_user())
        rig.add_colleague("bob", "old")
        rig.cli("fleet", "init", "core")
        enrol(rig, "old", "old")
        add_fleet_worker(rig, "new")
        invite(rig, "carol")
        rig.cli("fleet", "status", "--wait", "20s")
        # FC1 waits behind another run on the one instrument.
        rig.cli("submit", "old", "reagent", "tag=first", "seconds=15", "--key", "FC0", user="bob")
        rig.cli("submit", "old", "reagent", "tag=FC1", "--key", "FC1", user="bob")
        if not CONTROL:
            rig.cli("fleet", "remove", "old", "--wait", "20s")
        freed = rig.cli("fleet", "free", "FC1", ok=False)
        second = rig.job("run", "new", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s", user="carol")
        waited = rig.job("status", "old/FC1", user="bob")["state"]
        first = rig.job("wait", "old/FC1", "--wait", "40s", user="bob")
        need(
            rig.starts()["FC1"] == 1,
            f"FC1 started {rig.starts()['FC1']} times: `fleet free` exited {freed.returncode}, "
            f"the new worker's job {second['state']}, and the old one's, still {waited} then, {first['state']}",
        )


if __name__ == "__main__":
    main(globals())

"""A member collects her result from the mirrors while its worker is off.

The coordinator was once recovered. Later Ada is revoked, is invited again, and joins on the same laptop.
CONTROL=1 leaves out the recovery."""

from sites import *


def case_she_collects():
    with Rig(3) as rig:
        level = lambda: rig.cli("fleet", "status", "--wait", "90s")
        fleet_with_a_hub(rig), add_fleet_worker(rig, "spare"), level(), invite(rig, "ada"), level()
        if os.environ.get("CONTROL") != "1":
            rig.kill("hub")
            rig.cli("fleet", "coordinator", "spare", "--recover", "--without", "hub", "--wait", "90s")
            rig.start_worker("hub"), level()
        rig.cli("fleet", "revoke", "ada", "--wait", "90s")
        invite(rig, "ada", "--replace")
        rig.cli(
            "run", "seq", "reagent", "tag=FC1", "bytes=300000", "--key", "FC1", "--wait", "90s", user="ada"
        )
        rig.cli("worker", "stop", "--wait", "--dir", "seq")
        if not any(reads(rig, "ada", "seq/FC1", "FC1") for _ in range(4)):
            rig.cli("fleet", "status", ok=False)
            helps = reads(rig, "ada", "seq/FC1", "FC1")
            sys.exit(f"the mirrors do not serve Ada, a member. A `fleet status` helps: {helps}")


main(globals())

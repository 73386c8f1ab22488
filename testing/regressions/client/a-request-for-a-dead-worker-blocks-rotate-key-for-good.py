"""A fleet's worker dies for good, and one command was tried on it. Later the user must replace their key."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_key_can_be_replaced_after_a_worker_was_removed():
    with Rig(3) as rig:
        small_fleet(rig)
        add_fleet_worker(rig, "old")
        time.sleep(2)
        rig.cli("run", "old", "spend", "tag=a")
        rig.kill("old")
        if not CONTROL:
            job = rig.job("run", "old", "spend", "tag=b", "--ttl", "2s", "--wait", "1s")["job"]
            rig.cli("cancel", job, "--wait", "3s", ok=False)
        rig.cli("fleet", "remove", "old")
        rig.cli("remove", "old")
        rig.cli("rotate-key")


main(globals())

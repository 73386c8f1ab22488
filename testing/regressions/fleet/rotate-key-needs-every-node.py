"""An administrator changes their key while one node of three is down, and one worker has been off since their appointment."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_rotate_key_works_with_most_nodes():
    with Rig(relays=3) as rig:
        fleet(rig)
        invite(rig, "bob")
        add_fleet_worker(rig, "spare")
        rig.cli("fleet", "status", "--wait", "20s")
        rig.kill("spare")
        rig.cli("fleet", "admin", "bob")
        time.sleep(2)
        if not CONTROL:
            rig.kill("relay2")
        rig.cli("rotate-key", user="bob")


main(globals())

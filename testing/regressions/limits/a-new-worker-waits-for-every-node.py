"""A new worker starts while one node of three is down. CONTROL=1 leaves all up."""

from mirrors import *


def case_one_node_is_down():
    with Rig(relays=3) as rig:
        owner = rig.add_user()
        rig.add_worker("earlier", owner)
        if not os.environ.get("CONTROL"):
            rig.kill("relay2")
        rig.folders["w"] = rig.dir / "w"
        rig.cli("worker", "init", "--dir", "w", *rig.relay_flags(None), "--owner", owner)
        rig.start_worker("w")
        until(lambda: status(rig)["state"] == "serving", "the new worker's start", 20)


main(globals())

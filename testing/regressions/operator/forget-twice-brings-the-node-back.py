"""`relay forget` is given twice for one dead node, while another node is away."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def peers(rig, index):
    return [
        peer["url"]
        for peer in json.loads(
            rig.cli("relay", "status", "--dir", rig.dir / f"relay{index}", "--json").stdout
        )["peers"]
    ]


def case_a_node_that_was_forgotten_twice_stays_forgotten():
    with Rig(relays=4) as rig:
        owner = rig.add_user(urls=rig.urls[:3])
        until(lambda: all(len(peers(rig, index)) == 3 for index in range(4)), "the nodes meet")
        rig.kill("relay3")  # gone for good
        rig.kill("relay2")  # is being rebooted
        for index in (0,) if CONTROL else (0, 1):
            rig.cli("relay", "forget", "--dir", rig.dir / f"relay{index}", rig.urls[3])
            time.sleep(1)
        need(
            all(rig.urls[3] not in peers(rig, index) for index in (0, 1)),
            "set-up: the node was not forgotten",
        )
        rig.start_relay(2)
        time.sleep(8)

        listing = [index for index in range(3) if rig.urls[3] in peers(rig, index)]
        folder = rig.dir / "w"
        rig.cli("worker", "init", "--dir", folder, *rig.relay_flags(rig.urls[:3]), "--owner", owner)
        rig.start_worker("w")
        time.sleep(10)
        status = json.loads(rig.cli("worker", "status", "--dir", folder, "--json").stdout)
        need(
            not listing and status["state"] == "serving",
            f"`relay forget` succeeded, yet the nodes {listing} list the node again, and a new worker is {status['state']}, waiting for {str(status['journal']['waiting_for'])[:90]}",
        )


main(globals())

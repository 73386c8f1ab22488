"""A node is gone for good, and the host forgets it under another spelling of its name. CONTROL=1 spells it as the nodes do."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def peers(rig):
    return [it["url"] for it in rig.job("relay", "status", "--dir", "relay0")["peers"]]


def case_the_node_is_forgotten_or_the_command_says_otherwise():
    with Rig(relays=3) as rig:
        until(lambda: rig.job("relay", "status", "--dir", "relay0")["all_clear"], "the all-clear", 60)
        rig.kill("relay2")
        url = rig.urls[2] if CONTROL else rig.urls[2].replace("127.0.0.1", "localhost")
        done = rig.cli("relay", "forget", "--dir", "relay0", url, ok=False)
        if not (done.returncode or done.stderr):
            until(lambda: rig.urls[2] not in peers(rig), "the node to go, after a silent exit with 0", 20)


main(globals())

"""A worker is off. Node 0 reboots with every node up, as the guide says. Later node 1 is down, and node 0's process is merely restarted.
CONTROL=1 leaves that restart out."""

from reboots import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_restart_is_no_reboot():
    with RebootRig(relays=3) as rig:
        fleet(rig), invite(rig, "bob")
        rig.cli("submit", "seq", "reagent", "tag=A", "bytes=300000", "--key", "A", user="bob")
        until(lambda: rig.job("status", "seq/A", user="bob")["state"] == "succeeded", "the job")
        time.sleep(4), rig.off("seq")
        rig.off("relay0", reboot=True), rig.start_relay(0)
        time.sleep(12)
        rig.kill("relay1")
        if not CONTROL:
            rig.off("relay0"), rig.start_relay(0)
        time.sleep(3)
        need(
            any(reads(rig, "bob", "seq/A", "A") for _ in range(3)),
            "two of three nodes are up, and the result cannot be fetched",
        )


main(globals())

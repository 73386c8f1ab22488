"""A pool that three hosts share is removed. One host is then replaced and given up. CONTROL=1 keeps the pool."""

from standbys import *


def case_the_host_retires():
    with Rig(relays=3) as rig:
        three_hosts(rig), add_host(rig, "d")
        if not os.environ.get("CONTROL"):
            rig.cli("fleet", "remove", "cpu", "--give-up", "--wait", "60s")
        share(rig, "b", "c", "d")
        retired = rig.cli("worker", "retire", "--dir", "hub", ok=False)
        need(retired.returncode == 0, f"the host cannot retire: {retired.stderr}")


main(globals())

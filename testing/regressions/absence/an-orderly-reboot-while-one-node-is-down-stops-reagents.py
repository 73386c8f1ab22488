"""One node is down. Another reboots, and is back at once."""

from chores import metric
from reboots import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_fleet_works_on_two_of_three_nodes():
    with RebootRig(relays=3) as rig:
        small_fleet(rig), invite(rig, "bob")
        rig.cli("run", "seq", "reagent", "tag=a", "--key", "a")
        rig.kill("relay2")
        rig.cli("run", "seq", "reagent", "tag=b", "--key", "b")
        # A node leaves a mark only if its mirror has heard of the loss, which takes one more tick.
        until(lambda: metric(rig.ports[0], "relay_peers_up") == 1, "the first node to miss the third")
        time.sleep(1)
        rig.off("relay0", reboot=TRIGGER), rig.start_relay(0)
        time.sleep(3)
        job = rig.job("run", "seq", "reagent", "tag=c", "--key", "c", "--wait", "25s")
        revoked = rig.cli("fleet", "revoke", "bob", ok=False)
        need(
            job.get("state") == "succeeded" and revoked.returncode == 0,
            f"the job is {job.get('state')}, and `fleet revoke` says {revoked.stderr.strip()!r}",
        )


main(globals())

"""The relay's volumes go back to a snapshot and their machines reboot, as when a VM's disk is restored. The claim's worker is off.
The second worker ran a job after the snapshot, so it can see that its mirrors have lost committed entries. CONTROL=1 only reboots."""

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def go(count):
    with Machines(relays=count) as rig:
        nodes = range(count)
        volumes = [node_on_a_volume(rig, it) for it in nodes]
        two_instruments(rig)
        for it in nodes:
            rig.kill(f"relay{it}"), volumes[it].snapshot(), rig.start_relay(it)
        rig.cli("run", "seq", *FC1, user="ada")
        rig.cli("run", "seq2", "reagent", "tag=FC2", "--key", "FC2", "--wait", "30s", user="bob")
        rig.kill("seq")
        for it in nodes:
            rig.kill(f"relay{it}"), rig.reboot(f"relay{it}")
            CONTROL or volumes[it].roll_back()
        for it in nodes:
            rig.start_relay(it)
        if not CONTROL:
            wait_for_a_gap(rig, rig.dir / "seq2")
        rig.cli("run", "seq2", "spend", "tag=back", "--wait", "40s", user="bob")
        job = rig.job("run", "seq2", *FC1[:-1], "15s", user="bob")
        stays_spent(rig)
        return job["state"]


def case_the_only_node():
    return go(1)


def case_all_three_nodes():
    return go(3)


main(globals())

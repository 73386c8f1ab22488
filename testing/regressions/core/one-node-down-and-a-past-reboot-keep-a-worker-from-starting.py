"""A node reboots while a workstation is off, and comes back well. Later another node is down."""

from chores import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_worker_starts_on_two_of_three_mirrors():
    with RebootRig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=a", "--key", "a")
        rig.off("w")
        rig.off("relay0", reboot=TRIGGER), rig.start_relay(0)
        until(lambda: is_all_clear(rig), "the all-clear", 60)
        says = rig.cli("relay", "status", "--dir", rig.dir / "relay0").stdout.splitlines()[1]
        rig.kill("relay2")
        rig.start_worker("w")
        job = rig.job("run", "w", "reagent", "tag=b", "--key", "b", "--wait", "30s")
        need(
            job.get("state") == "succeeded",
            f"the job is {job.get('state')}, though the host was told {says!r}",
        )


main(globals())

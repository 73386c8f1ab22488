"""A worker and its only mirror go back to snapshots. That runs a key again only if both machines reboot, which leaves no witness,
and the key is repeated from a home that never saw its job. The manual states that limit."""

from sites import *


def repeat_after_snapshots(*rebooted):
    """Returns the starts after a repeat from the first home, and after one from another."""
    with Machines() as rig:
        volumes = [node_on_a_volume(rig, 0), Volume(rig, "w")]
        rig.add_worker("w", rig.add_user(), under=volumes[1].path)
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        second_machine(rig)
        stop(rig), rig.kill("relay0")
        for volume in volumes:
            volume.snapshot()
        rig.start_relay(0), start(rig)
        rig.cli("run", "w", *FC1)
        stop(rig), rig.kill("relay0")
        for volume in volumes:
            volume.roll_back()
        for machine in rebooted:
            rig.reboot(machine)
        rig.start_relay(0), start(rig)
        starts = []
        for user in "alice", "laptop":
            rig.cli("run", "w", *FC1, user=user, ok=False)
            starts.append(rig.starts()["FC1"])
        return starts


def case_a_worker_that_stayed_on_is_a_witness():
    for rebooted in [], ["relay0"]:
        starts = repeat_after_snapshots(*rebooted)
        need(starts == [1, 1], f"with {rebooted} rebooted, the starts are {starts}")


def case_a_mirror_that_stayed_on_is_a_witness():
    starts = repeat_after_snapshots("w")
    need(starts == [1, 1], f"the starts are {starts}")


def case_with_no_witness_only_another_homes_repeat_runs_the_key_again():
    starts = repeat_after_snapshots("w", "relay0")
    need(starts == [1, 2], f"the starts are {starts}")


main(globals())

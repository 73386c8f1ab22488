"""A worker and its only mirror go back to snapshots, and both machines reboot. Only the home that sent FC1 still knows
of it. The control does not reboot."""

from aftermath import *

TRIGGER = not os.environ.get("CONTROL")


def case_the_first_home_keeps_its_job():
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
        if TRIGGER:
            rig.reboot("w"), rig.reboot("relay0")
        rig.start_relay(0), start(rig)
        the_home_keeps_its_job(rig)


main(globals())

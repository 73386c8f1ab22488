"""A cut-off original returns to a node that missed its copy, and to one that was restored and rebooted. The control does not reboot."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_an_original_does_not_run_its_copys_job_again():
    with Machines(relays=3) as rig:
        volume = node_on_a_volume(rig, 0)
        line = worker_behind_a_line(rig)
        time.sleep(3)
        rig.kill("relay0"), volume.snapshot(), rig.start_relay(0)
        a_copy_runs_fc1_without_node_2(rig, line)
        volume.roll_back()
        if TRIGGER:
            rig.reboot("relay0")
        rig.start_relay(0), rig.start_relay(2)
        line.is_cut = False
        rig.cli("run", "w", *FC1, user="laptop", ok=False)
        started_once(rig)


main(globals())

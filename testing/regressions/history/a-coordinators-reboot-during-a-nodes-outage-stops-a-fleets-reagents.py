"""One node is down, and another reboots, as the coordinator's machine does. Once the first is back, reagents run again."""

from outages import *  # With CONTROL=1, the second node only restarts its process, and does not reboot.


def case_the_coordinators_machine_reboots_meanwhile():
    with RebootRig(relays=3) as rig:
        a_fleet_with_an_absent_worker(rig)
        down = one_down_and_one_rebooted(rig)
        time.sleep(12)
        rig.off("hub", reboot=True), rig.start_worker("hub")
        time.sleep(16)
        check_after_the_nodes_return(rig, down)


if os.environ.get("SLOW"):  # It takes 7 minutes.

    def case_no_worker_restarts_but_there_is_a_spare_node():
        with RebootRig(relays=4) as rig:
            a_fleet_with_an_absent_worker(rig)
            down = one_down_and_one_rebooted(rig)
            time.sleep(340)
            check_after_the_nodes_return(rig, down)


main(globals())

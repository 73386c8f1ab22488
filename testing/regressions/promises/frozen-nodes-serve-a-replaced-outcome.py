"""Two nodes are frozen, as a suspended virtual machine is, and forgotten. They thaw while the third is off."""

from replaced import *


def case_a_job_has_one_outcome_after_forgotten_nodes_thaw():
    with Rig(relays=3) as rig:
        send = lambda number: [rig.processes[f"relay{index}"].send_signal(number) for index in (0, 1)]
        rig.add_worker("w", rig.add_user())
        ended = succeed_without(rig, "relay2")
        send(signal.SIGSTOP)
        rig.start_relay(2)
        if TRIGGER:
            for url in rig.urls[:2]:
                rig.cli("relay", "forget", "--dir", rig.dir / "relay2", url, ok=False)
        else:
            time.sleep(20)
            send(signal.SIGCONT)
        first = recover(rig)
        rig.kill("relay2")
        send(signal.SIGCONT)
        return need_no_other_outcome(rig, ended, first)


main(globals())

"""A standby takes over while most nodes are down, so the members' outcomes reach the pool before the roster does.
Each must still name its member. CONTROL=1 leaves the nodes up."""

from standbys import *


def case_outcomes_come_before_the_roster():
    with Rig(relays=3) as rig:
        three_hosts(rig), await_ready(rig)
        sheet = sweep(rig, [3] * 4)
        rig.cli("batch", sheet, "--leave", "--wait", "60s")
        until(lambda: len(rig.starts()) == 4, "the starts", 60)
        for name in HOSTS:
            rig.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(5)
        down = [] if os.environ.get("CONTROL") else [1, 2]
        for index in down:
            rig.kill(f"relay{index}")
        rig.kill("hub")
        for name in HOSTS[1:]:
            rig.processes[name].send_signal(signal.SIGCONT)
        time.sleep(20)
        for index in down:
            rig.start_relay(index)
        named = [job["ran_on"] for job in finish(rig, sheet, 4)]
        need(all(named), f"the outcomes name the members {named}")


main(globals())

"""Each of three hosts is lost in turn, and the lab goes on without it."""

from standbys import *


def case_each_loses_power():
    with Rig(relays=3) as rig:
        three_hosts(rig)
        took = []
        for name in HOSTS:
            rig.kill(name)
            took.append(works(rig, name))
            start_after_a_reboot(rig, name), await_ready(rig)
        nothing_is_forgotten(rig)
        return "went on after " + ", ".join(f"{it:.1f} s" for it in took)


def case_each_freezes_during_a_sweep():
    with Rig(relays=3) as rig:
        three_hosts(rig)
        sheet = sweep(rig, [0.5] * 120)
        rig.cli("batch", sheet, "--leave", "--wait", "60s")
        for name in HOSTS:
            rig.processes[name].send_signal(signal.SIGSTOP)
            rig.cli("fleet", "coordinator", "--wait", "90s")
            rig.processes[name].send_signal(signal.SIGCONT)
            await_ready(rig)
        finish(rig, sheet, 120)


def case_all_three_lose_power():
    with Rig() as rig:
        three_hosts(rig), works(rig, "before")
        for name in HOSTS:
            rig.kill(name)
        for name in HOSTS:
            start_after_a_reboot(rig, name)
        works(rig, "after"), nothing_is_forgotten(rig)


main(globals())

"""Workstations are suspended while the host drains two of their three nodes. No reagent may wait for that."""

from chores import *

# Each one's links come up in an order of their own.
WORKERS = ["w", *(f"w{number}" for number in range(11))]


def case_they_wake_without_a_gap():
    with site(spare_nodes=2, workers=WORKERS) as rig:
        for worker in WORKERS:
            rig.processes[worker].send_signal(signal.SIGSTOP)
        add_node(rig), retire(rig, 0), add_node(rig), drain(rig, 1)
        until(lambda: metric(rig.ports[1], "mirror_workers") == 0, "the drained node to empty", 60)
        for worker in WORKERS:
            rig.processes[worker].send_signal(signal.SIGCONT)
        for worker in WORKERS:
            done = rig.job("run", worker, "reagent", f"tag={worker}", "--key", worker, "--wait", "60s")
            need(done["rc"] == 0, f"{worker} runs no reagent: {done.get('waiting')}")


main(globals())

"""A worker on a 4 Mbit/s line keeps 300 small keyed results. Nodes restart, or one is down. A week later it compacts."""

from reboots import *

TRIGGER = not os.environ.get("CONTROL")


def receipt_during_a_compaction(fault):
    with RebootRig(relays=3) as rig:
        line, clock = Line(rig, rtt_s=0.01), fake_clock(rig)
        rig.add_worker("w", rig.add_user(), urls=line.urls, tasks=QC, env=clock)
        rig.cli("run", "w", "spend", "tag=hello")
        leave_uncollected(rig, 300)
        time.sleep(14)
        logs = lambda index: (rig.dir / f"relay{index}").rglob("journals/*.log")
        stored = lambda index: sum(len(data := file.read_bytes()) - data.count(0) for file in logs(index))
        if TRIGGER:
            fault(rig, sorted(range(3), key=stored)[1:])
        time.sleep(2)
        line.bytes_per_s, before = 500_000, line.sent["up"]
        for day in range(1, 10):
            set_clock(rig, f"+{day}d")
            time.sleep(1.5)
            rig.cli("worker", "status", "--dir", rig.folders["w"], ok=False)
        rig.env = lambda user, env=rig.env: env(user) | clock
        worst = max(rig.timed("submit", "w", "spend", f"tag=t{n}", "--wait", "120s") for n in range(5))
        said = f"a receipt took {worst:.1f} s, and the worker sent {(line.sent['up'] - before) / 1e6:.1f} MB"
        need(worst < 5, said)
        return said


def case_after_a_rolling_restart():
    def restart(rig, holders):
        for index in holders:
            rig.off(f"relay{index}"), time.sleep(3), rig.start_relay(index), time.sleep(3)

    return receipt_during_a_compaction(restart)


def case_with_one_node_down():
    return receipt_during_a_compaction(lambda rig, holders: rig.kill(f"relay{holders[1]}"))


main(globals())

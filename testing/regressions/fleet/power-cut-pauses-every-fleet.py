"""Nodes lose power, and no disk is lost or restored. A third of the fleet is off, but not its first worker. Reagents must run
again within 60 s, with nobody's help. CONTROL=1: no worker is off."""

from concurrent.futures import ThreadPoolExecutor

from sites import *

CONTROL = os.environ.get("CONTROL") == "1"


def reagents_run(rig, names, batch):
    def run(name):
        return rig.job("run", name, "reagent", f"tag={batch}{name}", "--key", batch + name, "--wait", "60s")

    with ThreadPoolExecutor(len(names)) as pool:
        stuck = [job.get("waiting") for job in pool.map(run, names) if job.get("state") != "succeeded"]
    need(not stuck, f"{len(stuck)} of {len(names)} running workers start no reagent {batch}: {stuck[:1]}")


@contextlib.contextmanager
def fleet_of(size):
    with Machines(relays=3) as rig:
        rig.add_user(), rig.cli("fleet", "init", "core")
        names = [f"w{number}" for number in range(size)]
        for name in names:
            add_fleet_worker(rig, name)
        reagents_run(rig, names, "before")
        time.sleep(3)
        for _ in range(0 if CONTROL else size // 3):
            rig.kill(names.pop())
        yield rig
        reagents_run(rig, names, "afterwards")


def cut_power(rig, node):
    rig.kill(f"relay{node}"), rig.reboot(f"relay{node}")


def case_two_nodes_lose_power_for_three_seconds():
    with fleet_of(9) as rig:
        cut_power(rig, 0), cut_power(rig, 1)
        time.sleep(3)
        rig.start_relay(0), rig.start_relay(1)


def case_one_node_is_patched_while_another_is_off():
    with fleet_of(6) as rig:
        cut_power(rig, 2)
        time.sleep(5)
        cut_power(rig, 0), rig.start_relay(0)
        time.sleep(5)
        rig.start_relay(2)


main(globals())

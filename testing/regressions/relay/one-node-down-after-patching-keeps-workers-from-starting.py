"""Every node was rebooted in turn while the workers were off. Later one node breaks."""

from chores import *

WORKERS = ["w", *(f"w{index}" for index in range(11))]


def start_without_a_node(reboot):
    with site(workers=WORKERS) as rig:
        each(lambda it: rig.cli("run", it, "reagent", f"tag={it}", "bytes=400000", "--key", it), WORKERS)
        each(lambda it: rig.off(it, reboot=True), WORKERS)
        reboot(rig)
        time.sleep(15), rig.kill("relay2"), time.sleep(5)
        each(rig.start_worker, WORKERS)
        until(lambda: all(leads(rig, it) for it in WORKERS), "the workers, with two of three nodes up", 45)


def case_after_a_rolling_patch():
    def patch(rig):
        for node in range(3):
            reboot_node(rig, node), all_clear(rig)

    start_without_a_node(patch)


def case_after_a_power_cut_of_every_node():
    def cut(rig):
        for node in range(3):
            rig.kill(f"relay{node}"), shutil.rmtree(rig.dir / f"ram/relay{node}")
        each(rig.start_relay, range(3)), all_clear(rig)

    start_without_a_node(cut)


main(globals())

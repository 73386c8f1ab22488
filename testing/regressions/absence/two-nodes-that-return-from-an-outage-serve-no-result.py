"""The worker is off, and only two of three nodes return from an outage. CONTROL=1 brings back all three."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


def finish_and_stop(rig):
    second_machine(rig)
    rig.cli("submit", "w", "reagent", "tag=FC1", "bytes=3000000", "--key", "FC1")
    rig.cli("wait", "w/FC1", "--wait", "30s")
    rig.cli("worker", "stop", "--wait", "--dir", rig.folders["w"])


def outage(rig):
    for node in [name for name in rig.processes if name.startswith("relay")]:
        rig.kill(node)
    for index in range(3 if CONTROL else 2):
        rig.start_relay(index)


def case_a_result_that_all_three_held_is_collected():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        finish_and_stop(rig), outage(rig)
        until(lambda: reads(rig, "laptop", "w/FC1", "FC1"), "the absent worker's result", 40)


def case_one_that_the_third_missed_names_that_node():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        rig.kill("relay2")
        finish_and_stop(rig), outage(rig)
        if not CONTROL:
            fetch = ("fetch", "w/FC1", "--out", "early", "--wait", "5s")
            until(lambda: rig.urls[2] in rig.cli(*fetch, user="laptop", ok=False).stderr, "the reason", 40)
            need(not rig.intact("FC1", "early"), "it was served without the third node's word")
            rig.start_relay(2)
        until(lambda: reads(rig, "laptop", "w/FC1", "FC1"), "the absent worker's result", 60)


main(globals())

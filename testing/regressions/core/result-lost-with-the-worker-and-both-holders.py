"""All three mirrors are up as a job ends. Later the worker and the two that hold its result lose their disks."""

from sites import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_confirmed_result_lasts_while_one_mirror_does():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        job = rig.cli("submit", "w", "reagent", "tag=FC1", "bytes=300000", "--key", "FC1").stdout.strip()
        until(lambda: rig.job("status", job)["state"] == "succeeded", "the outcome")
        second_machine(rig)
        time.sleep(15)
        rig.kill("w")
        for index in holders(rig)[: 1 + TRIGGER]:
            empty_node(rig, index)
        time.sleep(3)
        lose_the_workers_disk(rig)
        done = rig.cli("fetch", "w/FC1", "--out", "out", "--wait", "20s", user="laptop", ok=False)
        need(rig.intact("FC1", "out"), f"the result is gone: {done.stderr.strip()[-200:]!r}")


main(globals())

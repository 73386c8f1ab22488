"""A site goes back to its snapshots. The node that knows better is down for 20 s."""

from steps import *
from volumes import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_job_outlasts_snapshots_of_its_worker_and_a_node():
    with Rig(relays=3) as rig:
        volumes = [node_on_a_volume(rig, 0), Volume(rig, "w")]
        rig.add_worker("w", rig.add_user(), under=volumes[1].path)
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        second_machine(rig)
        stop(rig), rig.kill("relay0")
        for volume in volumes:
            volume.snapshot()
        rig.start_relay(0), start(rig)
        time.sleep(2)
        rig.kill("relay2")
        run = ("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s")
        first = rig.job(*run)
        stop(rig), rig.kill("relay0"), rig.kill("relay1")
        for volume in volumes[: 1 + TRIGGER]:
            volume.roll_back()
        rig.start_relay(0), rig.start_relay(2), rig.start_worker("w")
        rig.cli(*run, user="laptop", ok=False)
        rig.start_relay(1)
        job = rig.job(*run, user="laptop")
        same = job.get("outcome_digest") == first["outcome_digest"]
        need(
            rig.starts()["FC1"] == 1 and same,
            f"FC1 started {rig.starts()['FC1']} times, and its outcome is {'the same' if same else 'another'}",
        )


main(globals())

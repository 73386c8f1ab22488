"""Two of three nodes lose their disks under a left job. Its worker runs, and is off again before the user looks."""

from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_left_job_that_one_mirror_still_has_gets_a_signed_answer():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        stop(rig)
        # So the last node is sure to have the request.
        rig.kill("relay0")
        job = rig.job("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", "--wait", "30s")["job"]
        rig.start_relay(0)
        for index in range(1 + TRIGGER):
            empty_node(rig, index)
        start(rig)
        until(lambda: rig.job("worker", "status", "--dir", rig.folders["w"])["jobs"] == 2, "its record", 90)
        until(lambda: TRIGGER or rig.starts()["FC1"], "its start", 90)
        rig.cli("worker", "stop", "--wait", "--dir", rig.folders["w"])
        job = rig.job("wait", job, "--wait", "60s")
        need(job["state"] == ("unknown" if TRIGGER else "succeeded"), f"the job is {job['state']}")
        need(rig.starts()["FC1"] == (not TRIGGER), f"FC1 started {rig.starts()['FC1']} times")


main(globals())

"""A worker and two of three nodes lose their disks while a job is queued. CONTROL=1 spares the nodes."""

from steps import *


def case_a_job_that_one_mirror_still_has_gets_an_outcome():
    with Rig(relays=3) as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=warm")
        rig.cli("worker", "pause", "--dir", "w")
        # So the last node is sure to have the job.
        rig.kill("relay0")
        job = rig.job("submit", "w", "spend", "tag=a", "--wait", "60s")
        need(job["state"] == "accepted", f"set-up: {job}")
        rig.kill("w"), rig.start_relay(0)
        if not os.environ.get("CONTROL"):
            rig.kill("relay2")
            empty_node(rig, 0), empty_node(rig, 1)
            rig.start_relay(2)
        lose_the_workers_disk(rig)
        rig.cli("worker", "resume", "--dir", "w", ok=False)
        state = rig.job("wait", job["job"], "--wait", "60s")["state"]
        need(state in ("succeeded", "failed", "cancelled", "interrupted"), f"the accepted job is {state}")


main(globals())

"""A worker and two of three nodes lose their disks while a job is queued. Those disks may have held its start and its
outcome, so the rebuilt worker signs no outcome, and does not start it. CONTROL=1 spares the nodes."""

from sites import *


def case_the_worker_says_that_it_does_not_know():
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
        end_pauses(rig, "w")
        end = rig.job("wait", job["job"], "--wait", "60s")
        rig.cli("run", "w", "spend", "tag=next", "--wait", "60s")
        expected = ("succeeded", True, 1) if os.environ.get("CONTROL") else ("unknown", None, 0)
        need((end["state"], end["started"], rig.starts()["a"]) == expected, f"{end}, after {rig.starts()}")


main(globals())

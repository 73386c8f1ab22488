"""Nodes 0 and 1 lose the line between them. The worker knows only node 0, and its user only node 1."""

from cuts import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_third_node_carries_work_round_a_cut():
    with CutRig(3) as rig:
        rig.wait_for_the_cluster()
        rig.add_worker(
            "w",
            rig.add_user(urls=rig.urls[1:2] if TRIGGER else rig.urls[1:]),
            urls=rig.urls[::2][: 2 - TRIGGER],
        )
        rig.cli("run", "w", "spend", "tag=before", "--wait", "30s")
        rig.cuts.add(frozenset((0, 1)))
        time.sleep(10)
        job = rig.job("run", "w", "spend", "tag=after", "--wait", "45s")
        need(
            job["state"] == "succeeded",
            f"55 s after the cut the job is {job['state']}, although node 2 reaches both",
        )


main(globals())

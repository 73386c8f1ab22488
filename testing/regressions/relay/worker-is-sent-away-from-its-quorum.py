"""Two of five nodes are cut from the other three. They hold two of a worker's three mirrors, and it reaches all five."""

from cuts import *


def case_a_worker_that_reaches_all_its_mirrors_nodes_keeps_a_quorum_when_five_nodes_split():
    with CutRig(5) as rig:
        rig.wait_for_the_cluster()
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "spend", "tag=before", "--wait", "30s")
        status = lambda: json.loads(rig.cli("worker", "status", "--dir", rig.folders["w"], "--json").stdout)
        own = [
            rig.urls.index(mirror["seat"])
            for mirror in status()["journal"]["mirrors"]
            if mirror["role"] == "member"
        ]
        others = [index for index in range(5) if index not in own]
        rig.split({own[0], others[0] if os.environ.get("CONTROL") else own[1]})
        time.sleep(10)
        job = rig.job("run", "w", "spend", "tag=after", "--wait", "60s")
        need(
            job["rc"] == 0,
            f"70 s after the cut the job is {job.get('state')}, and the worker waits for {status()['waiting_for']}",
        )


main(globals())

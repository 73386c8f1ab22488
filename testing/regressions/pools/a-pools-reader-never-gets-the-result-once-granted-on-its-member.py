"""Alice shares a pool's job with Bob, who has a grant on one member. It runs on the other. Bob is then given the grant that the guide asks for.

He must get the result. CONTROL=1 gives that grant before the job.
"""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_later_grant_lets_the_reader_fetch():
    with Rig() as rig:
        make_pool(rig, [1, 1])
        rig.cli("fleet", "allow", "lab", "--worker", "ws1")
        invite(rig, "bob", "--group", "lab")
        until(lambda: rig.cli("tasks", "cpu", user="bob", ok=False).returncode == 0, "bob's access", 60)
        grant = ("fleet", "allow", "lab", "--worker", "ws0", "--wait", "60s")
        if CONTROL:
            rig.cli(*grant)
        rig.cli("worker", "pause", "--dir", "ws1")
        job = rig.job("run", "cpu", "spend", "tag=A", "bytes=3000000", "--reader", "bob", "--wait", "60s")
        need(
            (job["state"], job["ran_on"]) == ("succeeded", "ws0"),
            f"the job is {job['state']}: {job.get('note')}",
        )
        need(
            job["job"] in rig.cli("jobs", "--worker", "cpu", "--shared", user="bob").stdout,
            "it is not shared",
        )
        if not CONTROL:
            rig.cli(*grant)
        got = rig.cli("fetch", job["job"], "--out", "got", "--wait", "30s", user="bob", ok=False)
        need(rig.intact("A", "got"), f"with his grant on ws0, Bob gets: {got.stderr.strip()[-260:]}")


main(globals())

"""Bob's grant is taken away while his jobs are queued: A on a member for the pool, B in the pool, and C on the member itself.

All must be cancelled, and none may start when he is allowed again. CONTROL=1 has the pool hold A too, by pausing it.
"""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_disallowed_and_allowed_again():
    with Rig() as rig:
        make_pool(rig, [1])
        invite(rig, "bob", "--group", "students"), rig.cli("fleet", "allow", "students", "--wait", "60s")
        rig.cli("submit", "ws0", "spend", "tag=direct", "seconds=held")
        until(rig.starts, "the member to be busy", 60)
        if CONTROL:
            rig.cli("fleet", "pause", "cpu", "--wait", "60s")
        places = {"A": "cpu", "B": "cpu", "C": "ws0"}
        jobs = {
            key: rig.job("submit", at, "spend", f"tag={key}", user="bob")["job"] for key, at in places.items()
        }
        until(lambda: rig.job("worker", "status", "--dir", "ws0")["queued"] == 2 - CONTROL, "the queue", 60)
        rig.cli("fleet", "disallow", "students", "--wait", "60s")
        if CONTROL:
            rig.cli("fleet", "resume", "cpu", "--wait", "60s")
        rig.let_end("direct")
        time.sleep(20)
        rig.cli("fleet", "allow", "students", "--wait", "60s")
        states = {
            key: rig.job("wait", job, "--wait", "60s", user="bob")["state"] for key, job in jobs.items()
        }
        need(rig.starts() == {"direct": 1}, f"the jobs are {states}")


main(globals())

"""A member runs 400 long jobs of Bob's and 30 of Alice's. It is killed, she abandons hers, and it returns.

It must stop all 30. CONTROL=1 gives Bob 40 jobs.
"""

from pools import *

CONTROL = os.environ.get("CONTROL") == "1"
NAP = '[tasks.nap]\ncommand = ["sleep", "600"]\n'


def case_beside_400_others():
    with Rig() as rig:
        others = 40 if CONTROL else 400
        make_pool(rig, [512], NAP)
        invite(rig, "bob")

        def running():
            return rig.job("worker", "status", "--dir", "ws0").get("running")

        for user, count in ("bob", others), ("alice", 30):
            sheet = rig.sheet(
                ["worker,task,key", *(f"cpu,nap,K{row}" for row in range(count))], f"{user}.csv"
            )
            rig.cli("batch", sheet, "--leave", "--wait", "60s", user=user, ok=False)
        until(lambda: running() == others + 30, "all to run", 90)
        time.sleep(10)
        rig.kill("ws0")
        done = rig.cli("batch", "alice.csv", "--cancel", "--abandon", "--wait", "60s", ok=False)
        need("30 interrupted" in done.stderr, f"set-up: {done.stderr[-200:]}")
        rig.start_worker("ws0"), await_members(rig, "ws0")
        end = time.monotonic() + 70
        while running() > others and time.monotonic() < end:
            time.sleep(1)
        need(running() == others, f"70 s after its return, it still runs {running() - others} abandoned jobs")


main(globals())

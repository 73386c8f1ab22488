"""The clock of a pool's host steps ahead by 3 hours, and its owner runs `worker confirm-time`, as the pool's status says to.
CONTROL=1 leaves the clock alone."""

from pools import *


def case_the_pool_goes_on():
    with Rig(relays=3) as rig:
        make_pool(rig, [1])
        env, set_clock = wall_clock(rig, "+0")
        rig.kill("hub"), rig.start_worker("hub", env)
        rig.cli("run", "cpu", "spend", "tag=before", "--wait", "60s")
        if os.environ.get("CONTROL") != "1":
            set_clock("+3h")
            until(lambda: "confirm-time" in rig.cli("fleet", "status").stdout, "the dispute", 60)
        said = rig.cli("worker", "confirm-time", "--dir", "hub").stderr.strip()

        # The first may be refused as expired, and is then repeated.
        for _ in range(3):
            job = rig.job("run", "cpu", "spend", "tag=after", "--key", "K", "--wait", "60s")
            if job["state"] != "refused":
                break
        need(
            job["state"] == "succeeded",
            f"the host said {said!r}, but the job is {job['state']}: {job['waiting']}",
        )


main(globals())

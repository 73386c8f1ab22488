"""FC1 runs on `seq2`. The owner of `seq` takes it out of the fleet, and Carl sends it FC1. With CONTROL=1 it stays in."""

from sites import *


def case_the_fleets_key_stays_spent():
    with Rig() as rig:
        two_instruments(rig), add_local_user(rig, "carl")
        rig.cli("run", "seq2", *FC1, user="ada")
        if not os.environ.get("CONTROL"):
            leave_the_fleet(rig)
        job = rig.job("run", "seq", *FC1[:-1], "10s", user="carl")
        started_once(rig)
        if not os.environ.get("CONTROL"):
            need("has left its fleet" in job["waiting"], f"the job waits for {job['waiting']}")
            rig.cli("cancel", job["job"], user="carl", ok=False)
            rig.cli("worker", "resume", "--dir", "seq")
        rig.cli("run", "seq", "reagent", "tag=FC2", "--key", "FC2", "--wait", "60s", user="carl")
        started_once(rig)


main(globals())

"""`as_completed` gives a job once, although two requests lead to it. CONTROL=1 names only the first."""

from steps import *

SCRIPT = """
import os, sys, sealrun
with sealrun.Client() as client:
    print(*[job.job for job in client.as_completed(sys.argv[1 : 2 if os.environ.get("CONTROL") else 3])])
"""


def case_two_spellings_of_a_key():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        requests = [
            rig.job("run", "w", "reagent", "tag=a", "--key", key)["request"] for key in ("FC1", "fc1")
        ]
        need(requests[0] != requests[1], "set-up: there is only one request")
        jobs = subprocess.check_output(
            [sys.executable, "-c", SCRIPT, *requests], env=rig.env("alice")
        ).split()
        need(len(jobs) == 1, f"the job came {len(jobs)} times")


main(globals())

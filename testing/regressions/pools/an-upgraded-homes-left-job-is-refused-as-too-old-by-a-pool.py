"""Bob has used the pool with 0.5.0. He upgrades, and leaves a job while the pool's host is off.

It must run. CONTROL=1 has him ask the pool once after his upgrade.
"""

import rig as harness
from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_the_left_job_runs():
    with Rig() as rig:
        make_pool(rig, [1])
        invitation = rig.cli("fleet", "invite", "bob").stdout.strip()
        harness.BINARY = Path(os.environ["SEALRUN_050"])
        try:
            rig.cli("join", invitation, user="bob")
            until(lambda: rig.cli("tasks", "cpu", user="bob", ok=False).returncode == 0, "bob's access", 60)
            rig.job("run", "cpu", "spend", "tag=old", user="bob")
        finally:
            harness.BINARY = BINARY
        if CONTROL:
            rig.cli("run", "cpu", "spend", "tag=new", user="bob")
        rig.cli("worker", "stop", "--dir", "hub")
        rig.cli("submit", "cpu", "spend", "tag=left", "--key", "left", "--leave", user="bob")
        rig.start_worker("hub")
        job = rig.job("wait", "cpu/left", "--wait", "60s", user="bob")
        need(job["state"] == "succeeded", f"it is {job['state']}: {job['note']}")


main(globals())

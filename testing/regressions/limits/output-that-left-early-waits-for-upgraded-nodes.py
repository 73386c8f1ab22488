"""A worker is upgraded before its nodes, and a job's output leaves while the task runs. CONTROL=1 upgrades the nodes first."""

import rig as harness
from rig import *

OLD = Path(os.environ.get("SEALRUN_050") or sys.exit(77))


def case_the_job_ends():
    harness.BINARY = BINARY if os.environ.get("CONTROL") else OLD
    with Rig(relays=3) as rig:
        harness.BINARY = BINARY
        script = f"head -c 30000000 /dev/urandom > data; until [ -e {rig.lab}/go ]; do sleep 0.1; done"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("write", script))
        rig.cli("submit", "w", "write", "--key", "K")
        until(lambda: rig.job("status", "w/K")["delivered_bytes"], "an early segment", 90)
        (rig.lab / "go").touch()
        state = rig.job("wait", "w/K", "--wait", "20s")["state"]
        for index in range(3):
            rig.kill(f"relay{index}"), rig.start_relay(index)
        rig.cli("wait", "w/K", "--wait", "90s")
        need(state == "succeeded", f"until the nodes were upgraded, it was {state}")


main(globals())

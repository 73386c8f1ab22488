"""Node 0 reboots while node 2 is down. The worker is stopped, and node 2 returns. The worker is started with every node up, but node 2 answers a second late.
CONTROL=1 leaves that delay out."""

from reboots import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_worker_that_starts_with_every_node_up_runs_reagents():
    with RebootRig(relays=3) as rig:
        rig.add_worker("w", rig.add_user(urls=rig.urls[:2]), urls=rig.urls[:2])
        rig.cli("run", "w", "reagent", "tag=A", "--key", "A")
        time.sleep(2)
        rig.off("relay2")
        rig.off("relay0", reboot=True)
        rig.start_relay(0)
        rig.cli("run", "w", "spend", "tag=x", "--wait", "40s")
        time.sleep(8)
        rig.off("w")
        rig.start_relay(2)
        time.sleep(5)
        CONTROL or rig.processes["relay2"].send_signal(signal.SIGSTOP)
        rig.start_worker("w")
        time.sleep(1)
        rig.processes["relay2"].send_signal(signal.SIGCONT)
        job = rig.job("run", "w", "reagent", "tag=B", "--key", "B", "--wait", "15s")
        pauses = rig.job("worker", "status", "--dir", rig.dir / "w")["pauses"]
        need(job["state"] == "succeeded", f"the reagent is {job['state']}: {pauses}")


main(globals())

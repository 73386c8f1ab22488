"""A cancel by key of an ended job is saved in an outage. The key is freed, and its rerun, from another machine, waits for a slot.
CONTROL=1 cancels by ID."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_queued_rerun_is_not_cancelled():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        first = rig.job("run", "w", "reagent", "tag=first", "exit=1", "--key", "FC1")
        rig.kill("relay0")
        rig.job("cancel", first["job"] if CONTROL else "w/FC1", "--wait", "3s")
        rig.start_relay(0)
        time.sleep(3)
        second_machine(rig)
        rig.cli("worker", "forget-keys", "--dir", rig.folders["w"], "owner", "FC1")
        rig.cli("submit", "w", "reagent", "tag=busy", "seconds=held", "--key", "BUSY", user="laptop")
        rig.cli("submit", "w", "reagent", "tag=second", "--key", "FC1", user="laptop")
        rig.cli("run", "w", "spend", "tag=other")
        rig.let_end("busy")
        job = rig.job("wait", "w/FC1", "--wait", "30s", user="laptop")
        need(
            job["state"] == "succeeded",
            f"the rerun is {job['state']}, started {job['started']}: {job['note']}",
        )


main(globals())

"""A left cancel by key expires and is refused. The key is then left in earnest, and a node that was down comes back."""

from calendars import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_refused_cancel_never_acts():
    with Calendar() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0")
        time.sleep(2)
        stop(rig)
        cancel = rig.job("cancel", "w/FC1", "--leave")
        need(cancel["cancel_left"], f"set-up: {cancel}")
        time.sleep(1)
        if not CONTROL:
            rig.kill("relay2")
        rig.set_clocks("+8d")  # The worker was off for 8 days.
        rig.start_worker("w")
        until(lambda: rig.job("status", cancel["job"])["state"] == "refused", "the cancel's refusal")
        rig.cli("tasks", "w")
        time.sleep(4)
        stop(rig)
        left = rig.job("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave")
        need(left["rc"] == 0 and left["left_until"], f"set-up: {left}")
        if CONTROL:
            rig.kill("relay2")
        rig.start_relay(2)
        time.sleep(3)
        rig.kill("relay0")  # Its turn for maintenance. The worker must now read the node that was down.
        rig.start_worker("w")
        time.sleep(6)
        job = rig.job("wait", "w/FC1", "--wait", "60s")
        need(
            job["state"] == "succeeded",
            f"the cancel was refused before the job was made, and the job is {job['state']}: {job['note']}",
        )


main(globals())

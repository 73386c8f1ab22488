"""A left cancel by key expires and is refused. The key is then used in earnest, and a node that was down comes back."""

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
        time.sleep(4)
        rig.cli("submit", "w", "reagent", "tag=FC1", "seconds=25", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the run")
        if CONTROL:
            rig.kill("relay2")
        rig.start_relay(2)
        job = rig.job("wait", "w/FC1", "--wait", "60s")
        need(
            job["state"] == "succeeded",
            f"the cancel was refused before the job was made, and the job is {job['state']}, started: {job['started']}: {job['note']}",
        )


main(globals())

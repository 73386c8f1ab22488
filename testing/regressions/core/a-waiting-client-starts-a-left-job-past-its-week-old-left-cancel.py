"""A left cancel by key that is over a week old stops its user's left request, even if a client waits for that job."""

from calendars import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_worker_is_off_for_eight_days():
    with Calendar() as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        for home in "alice", "laptop":
            rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0", user=home)
        stop(rig)
        leave = ("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave")
        rig.cli(*leave)
        cancel = rig.job("cancel", "w/FC1", "--leave", user="laptop")
        need(cancel["cancel_left"], f"set-up: {cancel}")
        rig.set_clocks("+4d")
        job = rig.job(*leave)["job"]  # The desktop's script repeats its command.
        rig.set_clocks("+8d")
        if not CONTROL:
            rig.spawn("desktop", "wait", job, "--wait", "60s")
            rig.cli("wait", job, "--wait", "1s", ok=False)
        start(rig)
        until(lambda: rig.job("status", cancel["job"], user="laptop")["state"] != "pending", "the cancel")
        answer = rig.job("status", cancel["job"], user="laptop")
        end = rig.job("wait", job, "--wait", "20s")
        need(
            not rig.starts()["FC1"],
            f"the reagent is {end['state']}, and its left cancel got {answer['state']}: {answer['note']}",
        )


main(globals())

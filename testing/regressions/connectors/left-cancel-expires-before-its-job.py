"""A queued job is cancelled while its worker is off, and the worker stays off for 8 days."""

from rig import *
from steps import fake_clock, set_clock, start, stop


def case_a_left_cancel_lasts_as_long_as_its_job():
    days = 6 if os.environ.get("CONTROL") else 8
    rig = Rig(relays=3)
    clock, plain_env = fake_clock(rig), rig.env
    rig.env = lambda user: plain_env(user) | clock
    with rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("submit", "w", "reagent", "tag=A", "seconds=held", "--key", "A")
        rig.cli("submit", "w", "reagent", "tag=B", "--key", "B")
        until(lambda: rig.starts()["A"], "the first job's start")
        stop(rig)
        rig.let_end("A")
        time.sleep(4)
        cancel = rig.job("cancel", "w/B", "--leave")
        need(
            cancel["rc"] == 14 and cancel["cancel_left"] and not rig.starts()["B"],
            f"the cancel was not left: {cancel}",
        )
        for day in range(1, days + 1):
            set_clock(rig, f"+{day}d")
            time.sleep(2)
        time.sleep(8)
        still_said = rig.job("status", "w/B")["cancel_left"]
        start(rig)
        time.sleep(8)
        job = rig.job("wait", "w/B", "--wait", "30s")
        need(
            job["state"] == "cancelled" and not rig.starts()["B"],
            f"the cancelled reagent ran {rig.starts()['B']} times, and is {job['state']}; cancel_left was {still_said}",
        )


main(globals())

"""A cancel reaches nobody, and expires on a laptop. Its key is then run from another machine, and the laptop comes back."""

from calendars import *

CONTROL = os.environ.get("CONTROL") == "1"


def later_run_survives(cancel, later):
    with Calendar() as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        line = Line(rig)
        rig.add_user("laptop", urls=line.urls)
        rig.cli("tasks", "w", user="laptop")
        line.is_cut = True
        asked = cancel(rig)
        need(asked["state"] == "pending" and not asked["cancel_left"], f"set-up: {asked}")
        rig.set_clocks(later)
        line.is_cut = False
        if CONTROL:
            rig.cli("run", "w", "spend", "tag=first", user="laptop")
            need(rig.job("wait", asked["job"], user="laptop")["state"] == "refused", "set-up: not expired")
        rig.cli("submit", "w", "reagent", "tag=FC1", "seconds=12", "--key", "FC1")
        until(lambda: rig.starts()["FC1"], "the run")
        rig.cli("run", "w", "spend", "tag=other", user="laptop")  # Other work.
        job = rig.job("wait", "w/FC1", "--wait", "60s")
        need(
            job["state"] == "succeeded",
            f"the cancel expired before the job was made, and the job is {job['state']}, started: {job['started']}: {job['note']}",
        )


def case_an_expired_cancel_by_key():
    later_run_survives(lambda rig: rig.job("cancel", "w/FC1", "--wait", "2s", user="laptop"), "+8d")


def case_the_cancel_of_an_expired_request():
    def cancel(rig):
        words = ["submit", "w", "reagent", "tag=FC1", "seconds=12", "--key", "FC1", "--wait", "2s"]
        return rig.job("cancel", rig.job(*words, user="laptop")["job"], "--wait", "2s", user="laptop")

    later_run_survives(cancel, "+2h")


main(globals())

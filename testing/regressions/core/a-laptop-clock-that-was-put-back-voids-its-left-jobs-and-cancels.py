"""A laptop whose clock is right can leave jobs and cancels, although that clock was fast when it last reached the worker."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


class Calendar(Rig):
    """Days pass for every machine alike. Only the laptop's clock can also be wrong."""

    def __init__(self):
        super().__init__(relays=3)
        self.fake, self.set_clocks = wall_clock(self, "+0")
        (self.lab / "fast").write_text("+30d")
        self.is_laptop_fast = not CONTROL

    def env(self, user):
        fast = {"FAKETIME_TIMESTAMP_FILE": str(self.lab / "fast")}
        return super().env(user) | self.fake | (fast if user == "laptop" and self.is_laptop_fast else {})


@contextlib.contextmanager
def eight_days_later():
    with Calendar() as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0", user="laptop")
        rig.is_laptop_fast = False
        stop(rig)
        rig.set_clocks("+8d")
        yield rig


def case_a_left_cancel_stops_a_queued_reagent():
    with eight_days_later() as rig:
        at = ("--dir", rig.folders["w"])
        start(rig)
        rig.cli("run", "w", "spend", "tag=up")
        rig.cli("worker", "pause", *at)
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1")
        stop(rig)
        cancel = rig.job("cancel", "w/FC1", "--leave", user="laptop")
        need(cancel["cancel_left"], f"set-up: {cancel}")
        start(rig)
        answer = rig.job("wait", cancel["job"], "--wait", "20s", user="laptop")
        rig.cli("worker", "resume", *at)
        job = rig.job("wait", "w/FC1", "--wait", "30s")
        need(
            not rig.starts()["FC1"],
            f"the cancel was left before the worker came back, and the reagent is {job['state']}. "
            f"The cancel got {answer.get('state')}: {answer.get('note')}",
        )


def case_a_job_that_is_confirmed_as_left_runs():
    with eight_days_later() as rig:
        left = rig.job("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", user="laptop")
        if left["rc"]:
            return "it was not confirmed"
        start(rig)
        job = rig.job("wait", "w/FC1", "--wait", "20s", user="laptop")
        need(
            job["state"] == "succeeded",
            f"left until {left['left_until']}, and read 1 s later, it is {job['state']}: {job['note']}",
        )


main(globals())

"""A worker's clock was once a year ahead for a moment. Two weeks later, a laptop that has been away can still leave a job."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


class Calendar(Rig):
    """Days pass for every machine alike, and count as running time for the worker."""

    def __init__(self):
        super().__init__(relays=3)
        self.fake = fake_clock(self)

    def env(self, user):
        return super().env(user) | self.fake | {"FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def glitch(rig, offset):
    (rig.lab / "next").write_text(offset)
    (rig.lab / "next").rename(rig.lab / "workers-clock")


def case_a_laptop_comes_back_after_two_weeks():
    with Calendar() as rig:
        glitch(rig, "+0")
        rig.add_worker("w", rig.add_user(), env={"FAKETIME_TIMESTAMP_FILE": str(rig.lab / "workers-clock")})
        second_machine(rig)
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0", user="laptop")
        for offset in "+0" if CONTROL else "+365d", "+0":
            glitch(rig, offset)
            rig.cli("worker", "status", "--dir", rig.folders["w"])
        rig.cli("run", "w", "spend", "tag=after")
        stop(rig)

        rig.start_worker("w", {"FAKETIME_DONT_FAKE_MONOTONIC": "0"})
        for day in range(16):
            set_clock(rig, f"+{day}d")
            rig.cli("run", "w", "spend", f"tag=day{day}")
        stop(rig)

        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", user="laptop")
        start(rig)
        job = rig.job("wait", "w/FC1", "--wait", "20s", user="laptop")
        need(
            job["state"] == "succeeded",
            f"left for 7 days, and read 1 s later with every clock right, it is {job['state']}: {job['note']}",
        )


main(globals())

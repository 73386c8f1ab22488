"""A cluster in which days can pass. A worker doubts those that only its own clock shows."""

from steps import *


class Calendar(Rig):
    """`set_clocks` moves every machine's clock alike."""

    def __init__(self):
        super().__init__(relays=3)
        self.fake, self.set_clocks = wall_clock(self, "+0")

    def env(self, user):
        return super().env(user) | self.fake


class WorkersCalendar(Rig):
    """Days pass for every machine alike. Only the worker's clock can also be wrong."""

    def __init__(self):
        super().__init__(relays=3)
        self.fake, _ = wall_clock(self, "+0")
        self.set_day(0)

    def env(self, user):
        return super().env(user) | self.fake

    def start_worker(self, name, env=None):
        super().start_worker(name, {"FAKETIME_TIMESTAMP_FILE": str(self.lab / "workers-clock")})

    def set_day(self, day, worker_ahead=0):
        for name, days in ("clock", day), ("workers-clock", day + worker_ahead):
            (self.lab / "next").write_text(f"+{days}d")
            (self.lab / "next").rename(self.lab / name)


@contextlib.contextmanager
def lab_after_a_glitch():
    with WorkersCalendar() as rig:
        rig.add_worker("w", rig.add_user())
        second_machine(rig)
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0", user="laptop")
        for ahead in 0 if os.environ.get("CONTROL") else 30, 0:
            rig.set_day(0, ahead)
            rig.cli("worker", "status", "--dir", rig.folders["w"])
        rig.cli("run", "w", "spend", "tag=after")
        stop(rig)
        rig.set_day(24)
        start(rig)
        rig.cli("run", "w", "spend", "tag=later")
        yield rig

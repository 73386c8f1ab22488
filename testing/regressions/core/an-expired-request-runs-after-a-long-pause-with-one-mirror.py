"""A request that expired while its worker's machine was paused never runs, also with one mirror or a skewed clock."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


class World(Rig):
    """Time can pass for all but the worker, as it does while a virtual machine is paused."""

    def __init__(self, relays):
        super().__init__(relays=relays)
        self.fake, self.set_clocks = wall_clock(self, "+0")

    def env(self, user):
        return super().env(user) | self.fake

    def start_worker(self, name, env=None):
        super().start_worker(name, {"LD_PRELOAD": ""})


def pause(relays, skew, ttl, seconds):
    rig = World(relays)
    rig.set_clocks(f"{-skew:+d}")
    with rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=warm", "--key", "warm")
        rig.processes["w"].send_signal(signal.SIGSTOP)
        left = rig.job("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", "--ttl", f"{ttl}s")
        need(left["rc"] == 0, f"set-up: {left}")
        rig.set_clocks(f"{seconds - skew:+d}")
        rig.processes["w"].send_signal(signal.SIGCONT)
        late = rig.job("wait", left["job"], "--wait", "6s")
        need(not rig.starts()["FC1"], f"{seconds - ttl} s after its deadline it is {late.get('state')}")


def case_one_mirror_and_a_night():
    pause(relays=3 if CONTROL else 1, skew=0, ttl=600, seconds=8 * 3600)


def case_a_clock_that_was_five_minutes_fast():
    pause(relays=3, skew=0 if CONTROL else 300, ttl=60, seconds=300)


main(globals())

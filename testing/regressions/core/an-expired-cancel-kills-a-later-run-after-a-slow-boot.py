"""A cancel expires unsent on a laptop. It stops no later run, although a clock was wrong at a boot."""

from calendars import *

CONTROL = bool(os.environ.get("CONTROL"))  # Every clock is always right.


def cancel_offline(rig, ttl=None):
    second_machine(rig)
    line = Line(rig)
    rig.add_user("laptop", urls=line.urls)
    rig.cli("tasks", "w", user="laptop")
    line.is_cut = True
    words = ["submit", "w", "reagent", "tag=FC1", "seconds=6", "--key", "FC1", "--wait", "2s"]
    target = rig.job(*words, "--ttl", ttl, user="laptop")["job"] if ttl else "w/FC1"
    asked = rig.job("cancel", target, "--wait", "2s", user="laptop")
    need(asked["state"] == "pending" and not asked["cancel_left"], f"set-up: {asked}")
    line.is_cut = False


def later_run_survives(rig):
    rig.cli("submit", "w", "reagent", "tag=FC1", "seconds=6", "--key", "FC1")
    until(lambda: rig.starts()["FC1"], "the run")
    rig.cli("run", "w", "spend", "tag=other", user="laptop")
    job = rig.job("wait", "w/FC1", "--wait", "60s")
    need(
        job["state"] == "succeeded",
        f"the cancel expired before the job was made, and the job is {job['state']}, started: {job['started']}",
    )


def case_a_worker_with_a_flat_battery():
    def reboot(number):
        stop(rig)
        rig.set_clock("+0d" if CONTROL else "-365d")
        start(rig)
        rig.cli("run", "w", "spend", f"tag=up{number}")
        rig.set_clock("+0d")  # The time service has answered.
        rig.cli("run", "w", "spend", f"tag=right{number}")
        time.sleep(5)  # The worker forgives the jump after 3 s.

    class Lab(WorkersCalendar):
        def set_clock(self, offset):
            (self.lab / "next").write_text(offset)
            (self.lab / "next").rename(self.lab / "workers-clock")

    with Lab() as rig:
        rig.add_worker("w", rig.add_user())
        reboot(1)
        cancel_offline(rig, ttl="12s")
        reboot(2)
        time.sleep(8)  # The request's time runs out.
        later_run_survives(rig)


def case_a_node_whose_clock_stood_still_in_a_power_cut():
    class Lab(Rig):
        def env(self, user):
            return super().env(user) | self.fake

        def spawn(self, name, *args, user="alice", env=None):
            is_slow = name == "relay0" and not CONTROL
            return super().spawn(name, *args, user=user, env={"LD_PRELOAD": ""} if is_slow else env)

    rig = Lab()
    rig.fake, set_clocks = wall_clock(rig, "+0")
    with rig:
        rig.add_worker("w", rig.add_user())
        cancel_offline(rig)
        stop(rig), rig.kill("relay0")
        set_clocks("+8d")
        rig.start_relay(0), start(rig)
        rig.cli("worker", "confirm-time", "--dir", rig.folders["w"])
        later_run_survives(rig)


main(globals())

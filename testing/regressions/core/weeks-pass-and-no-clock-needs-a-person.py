"""Three weeks pass for every clock while a worker is off or suspended. New work runs with nobody's word, and a job that was
left before does not. The nodes are 5 minutes behind the worker, and may be of 0.5.0."""

import rig as harness
from steps import *

OLD = os.environ.get("SEALRUN_050")
WEEKS_S = 21 * 86400


class Calendar(Rig):
    """Each kind of program has a wall clock of its own."""

    def __init__(self, nodes=BINARY):
        super().__init__(relays=3)
        self.nodes, (self.fake, _) = nodes, wall_clock(self, "+0")
        self.set_clocks(0)

    def set_clocks(self, seconds, workers_error=0):
        for who, skew in ("nodes", -300), ("user", 0), ("worker", workers_error):
            (self.lab / "next").write_text(f"{seconds + skew:+}")
            (self.lab / "next").rename(self.lab / f"{who}.clock")

    def clock(self, who):
        return self.fake | {"FAKETIME_TIMESTAMP_FILE": str(self.lab / f"{who}.clock")}

    def env(self, user):
        return super().env(user) | self.clock("user")

    def spawn(self, name, *args, user="alice", env=None):
        is_node, program = name.startswith("relay"), harness.BINARY
        harness.BINARY = self.nodes if is_node else program
        try:
            return super().spawn(name, *args, user=user, env=self.clock("nodes" if is_node else "worker"))
        finally:
            harness.BINARY = program

    def set_up(self):
        self.add_worker("w", self.add_user())
        self.cli("run", "w", "reagent", "tag=warm", "--key", "warm", "--wait", "60s")
        roles = lambda: [it["role"] for it in self.status()["journal"]["mirrors"]]
        until(lambda: roles() == ["member"] * 3, "three members", 60)

    def status(self):
        return self.job("worker", "status", "--dir", self.folders["w"])

    def goes_on(self, offset_s=0):
        self.cli("run", "w", "reagent", "tag=new", "--key", "new", "--wait", "90s")
        status = self.status()
        need(status["disputed_ms"] < 3000, f"it waits for {status['waiting_for']}")
        ahead_s = status["clock_offset_ms"] // 1000 - offset_s
        need(abs(ahead_s) < 600, f"worker time is {ahead_s} s ahead")
        need(not self.starts()["old"], "an expired job ran")


def is_off(rig):
    rig.set_up(), stop(rig)
    rig.cli("submit", "w", "reagent", "tag=old", "--key", "old", "--leave")
    rig.kill("relay2"), rig.set_clocks(WEEKS_S), start(rig)
    rig.goes_on()


def case_it_is_off_and_returns_with_one_node_down():
    with Calendar() as rig:
        is_off(rig)


def case_its_nodes_are_of_the_last_release():
    if OLD:
        with Calendar(nodes=Path(OLD)) as rig:
            is_off(rig)


def case_it_wakes_while_the_relay_is_down_and_its_owner_confirms_the_time():
    with Calendar() as rig:
        rig.set_up()
        for node in range(3):
            rig.kill(f"relay{node}")
        rig.set_clocks(WEEKS_S)
        until(lambda: rig.status()["disputed_ms"], "the step")
        rig.cli("worker", "confirm-time", "--dir", rig.folders["w"], ok=False)
        rig.start_relay(0), rig.start_relay(1)
        until(
            lambda: not rig.status()["disputed_ms"] and rig.status()["waiting_for"] is None, "the relay", 90
        )
        rig.goes_on()


def case_the_last_release_took_a_jump_that_was_put_right():
    if not OLD:
        return
    harness.BINARY = Path(OLD)
    try:
        with Calendar() as rig:
            rig.set_up()
            for error_s in WEEKS_S, 0:
                rig.set_clocks(0, error_s), rig.status()
                time.sleep(5)  # The worker saves its clock, and reads its mirrors', within 3 s or so.
                rig.cli("workers")
            rig.cli("run", "w", "spend", "tag=after", "--wait", "60s")
            stop(rig)
            harness.BINARY = BINARY
            rig.cli("submit", "w", "reagent", "tag=old", "--key", "old", "--leave", "--ttl", "1h")
            rig.cli("submit", "w", "reagent", "tag=left", "--key", "left", "--leave")
            rig.set_clocks(86400), start(rig)
            rig.cli("wait", "w/left", "--wait", "60s")
            rig.goes_on(offset_s=WEEKS_S)
    finally:
        harness.BINARY = BINARY


main(globals())

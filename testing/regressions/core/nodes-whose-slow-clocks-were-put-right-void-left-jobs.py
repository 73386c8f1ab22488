"""A job that is left while every clock is right runs, although the nodes' clocks were slow when its worker last ran."""

from steps import *

CONTROL = bool(os.environ.get("CONTROL"))


class SlowNodes(Rig):
    def __init__(self):
        super().__init__(relays=3)
        self.fake, self.set_nodes_clocks = wall_clock(self, "+0" if CONTROL else "-2h")

    def spawn(self, name, *args, user="alice", env=None):
        return super().spawn(name, *args, user=user, env=self.fake if name.startswith("relay") else env)


def case_the_host_puts_its_clocks_right_while_a_worker_is_off():
    with SlowNodes() as rig:
        rig.add_worker("w", rig.add_user())
        rig.cli("run", "w", "reagent", "tag=FC0", "--key", "FC0")
        stop(rig)
        rig.set_nodes_clocks("+0")
        rig.cli("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--leave", "--ttl", "1h")
        start(rig)
        job = rig.job("wait", "w/FC1", "--wait", "20s")
        need(
            job["state"] == "succeeded",
            f"left for an hour, and read 1 s later with every clock right, it is {job['state']}: {job['note']}",
        )


main(globals())

"""The nodes' clocks were slow when a worker last ran, and are put right. No left job is lost without a trace, or spends its key.

The worker sees just what it would if its own fast clock had been put right after two hours with the power off. So it refuses
a job that was left for less than that. A repeat runs, and so does a job that was left for longer.
"""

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
        rig.cli("submit", "w", "reagent", "tag=FC2", "--key", "FC2", "--leave", "--ttl", "3h")
        start(rig)
        longer = rig.job("wait", "w/FC2", "--wait", "20s")
        need(longer["state"] == "succeeded", f"left for 3 hours, it is {longer['state']}: {longer['note']}")
        job = rig.job("wait", "w/FC1", "--wait", "20s")
        if not CONTROL:
            need((job["state"], job["reason"], rig.starts()["FC1"]) == ("refused", "expired", 0), f"{job}")
            job = rig.job("run", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "20s")
        need(job["state"] == "succeeded" and rig.starts()["FC1"] == 1, f"its repeat is {job}")


main(globals())

"""A cluster whose nodes have zones, or disks of their own sizes."""

from concurrent.futures import ThreadPoolExecutor

from rig import *


def each(do, items):
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(do, items))


class PlacedRig(Rig):
    def __init__(self, zones="", megabytes=()):
        super().__init__(relays=len(zones or megabytes))
        self.zones = zones
        for index, size in enumerate(megabytes):
            self.small_disk(size, f"relay{index}")

    def start_relay(self, index):
        self.node_flags = ["--zone", self.zones[index]] if self.zones else []
        super().start_relay(index)

    def members(self, worker):
        """The nodes of its mirrors that have all its journal."""
        done = self.cli("worker", "status", "--dir", self.folders[worker], "--json", ok=False)
        mirrors = json.loads(done.stdout)["journal"]["mirrors"] if done.returncode == 0 else []
        is_level = lambda it: (it["role"], it["state"], it["lag"]) == ("member", "answering", 0)
        return [self.urls.index(it["seat"]) for it in mirrors if is_level(it)]

    def add_workers(self, count):
        owner, names = self.add_user(), [f"w{index}" for index in range(count)]
        for name in names:
            self.add_worker(name, owner)
        until(lambda: all(len(self.members(name)) == 3 for name in names), "three mirrors each", 120)
        return names

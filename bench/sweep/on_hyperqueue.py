#!/usr/bin/env python3
"""The lab's jobs on HyperQueue: sealrun-lab sweep --harm none --peer bench/sweep/on_hyperqueue.py"""

import sys
import time

from peer import PEERS, Plan, serve

sys.path.insert(0, str(PEERS / "python"))


class HyperQueue:
    def __init__(self, plan: Plan) -> None:
        from hyperqueue import Job, LocalCluster
        from hyperqueue.cluster import WorkerConfig

        self.cluster, self.job = LocalCluster(f"{plan.dir}/hq"), Job(plan.dir, max_fails=None)
        for slots in plan.slots:
            self.cluster.start_worker(WorkerConfig(cores=slots))
        self.client = self.cluster.client()
        for command in plan.jobs:
            self.job.program(command, stdout=None, stderr=None)
        # The package cannot list its workers, which connect in the background.
        time.sleep(3)

    def run(self) -> list[int]:
        submitted = self.client.submit(self.job)
        if self.client.wait_for_jobs([submitted], raise_on_error=False):
            return []
        return list(self.client.get_failed_tasks(submitted))

    def take(self, action: str, machine: int) -> None:
        sys.exit("the workers of PyPI's HyperQueue are threads, which cannot stop singly: use --harm none")


if __name__ == "__main__":
    serve(HyperQueue)

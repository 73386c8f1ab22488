"""Two machines submit jobs while a real tool copies their home both ways, at random moments. Both end with every job."""

import random
from concurrent.futures import ThreadPoolExecutor

from steps import *

JOBS_EACH = 40


def check(*tool: str) -> None:
    with Rig() as rig, ThreadPoolExecutor() as pool:
        rig.add_worker("w", rig.add_user(), tasks=shell_task("report", "seq 5000"))

        def copy_both_ways() -> None:
            for source, target in ("alice", "laptop"), ("laptop", "alice"):
                subprocess.run([*tool, f"{source}/.", target], cwd=rig.dir, stderr=subprocess.DEVNULL)

        def work(user: str) -> set[str]:
            """A command may refuse to go on while a file is half copied."""
            keys = (f"{user}-{number}" for number in range(10 * JOBS_EACH))
            accepted: set[str] = set()
            while len(accepted) < JOBS_EACH and (key := next(keys, None)):
                said = rig.job("run", "w", "report", "--key", key, user=user)
                accepted |= {key} if said.get("state") == "succeeded" else set()
            need(len(accepted) == JOBS_EACH, f"{user} ran only {len(accepted)} jobs: {said}")
            return accepted

        copy_both_ways()
        machines = [pool.submit(work, user) for user in ("alice", "laptop")]
        while not all(it.done() for it in machines):
            copy_both_ways()
            time.sleep(random.random() / 4)
        accepted = set().union(*(it.result() for it in machines))
        copy_both_ways()
        for user in "alice", "laptop":
            listed = {job["key"] for job in json.loads(rig.cli("jobs", "--all", "--json", user=user).stdout)}
            need(accepted <= listed, f"{user} has lost {sorted(accepted - listed)}")
            rig.cli("run", "w", "report", "--key", f"{user}-last", user=user)


def case_rsync_keeps_the_newer_file() -> None:
    check("rsync", "-au")


def case_rsync_keeps_the_senders_file() -> None:
    check("rsync", "-a")


def case_cp_keeps_the_newer_file() -> None:
    check("cp", "-rup")


main(globals())

"""A paused worker's queue is full of the largest requests, and 8 more for each of 60 tasks fill its reserve. A colleague's
reagent must still be accepted. CONTROL=1 leaves those 60 tasks out."""

from steps import *

TASKS = 60


def case_a_colleague_is_accepted():
    with Rig() as rig:
        tasks = "".join(shell_task(f"t{number}", "true", "f") for number in range(TASKS))
        rig.add_worker("w", rig.add_user(), tasks=tasks)
        rig.add_colleague("bob"), rig.add_colleague("cy")
        rig.cli("worker", "pause", "--dir", "w")
        (rig.dir / "in.dat").write_bytes(os.urandom(95_000))
        more = [] if os.environ.get("CONTROL") else [task for task in range(1, TASKS) for _ in range(8)]
        for user, rows in ("alice", [0] * 768), ("bob", [0] * 384), ("bob", more):
            lines = [f"w,t{task},{user}{task}-{row}x,in.dat" for row, task in enumerate(rows)]
            rig.cli("batch", rig.sheet(["worker,task,key,f", *lines]), "--wait", "20s", user=user, ok=False)
        job = rig.job("submit", "w", "reagent", "tag=FC1", "--key", "FC1", "--wait", "10s", user="cy")
        need(job["state"] == "accepted", f"the reagent is {job['state']}: {job['waiting']}")


main(globals())

"""Release 0.5.0 cannot read a tree. Its requests get one blob, and it never calls a tree a success."""

import rig as harness
from rig import *

OLD = Path(os.environ.get("SEALRUN_050") or sys.exit(77))
LARGE = "bytes=30000000"


@contextlib.contextmanager
def last_release():
    harness.BINARY = OLD
    try:
        yield
    finally:
        harness.BINARY = BINARY


def upgraded_worker(rig):
    """Alice's home stays with 0.5.0, under which the worker has stored the result `before`."""
    with last_release():
        owner = rig.add_user()
        rig.add_worker("w", owner)
        rig.cli("submit", "w", "reagent", "tag=before", LARGE, "--key", "before")
        rig.cli("wait", "w/before", "--wait", "120s")
        shutil.copytree(rig.dir / "alice", rig.dir / "laptop")
        rig.cli("worker", "stop", "--wait", "--dir", "w"), rig.kill("w")
    rig.start_worker("w")
    return owner


def case_old_requests_and_results_stay_blobs():
    with Rig(relays=3) as rig:
        upgraded_worker(rig)
        with last_release():
            run = "run", "w", "reagent", "tag=after", LARGE, "--key", "after"
            rig.cli(*run, "--out", "after", "--wait", "120s")
        need(rig.intact("after", "after"), "the old client lacks its new result")
        for key in "before", "after":
            rig.cli("fetch", f"w/{key}", "--out", f"new-{key}", "--wait", "120s", user="laptop")
            need(rig.intact(key, f"new-{key}"), f"the new client lacks the blob {key}")


def case_an_old_home_meets_a_tree():
    with Rig(relays=3) as rig:
        upgraded_worker(rig)
        job = "w", "reagent", "tag=tree", LARGE, "--key", "tree"
        rig.cli("tasks", "w", user="laptop")
        rig.cli("run", *job, "--out", "new", "--wait", "120s", user="laptop")
        with last_release():
            for command in ("run", *job), ("fetch", "w/tree"), ("wait", "w/tree"), ("run", *job):
                done = rig.cli(*command, "--out", "old", "--wait", "30s", "--json", ok=False)
                need(done.returncode != 0, f"`{command[0]}` exits with 0: {done.stdout}")
                need('"succeeded"' not in done.stdout, f"`{command[0]}` says {done.stdout}")
        need(rig.starts()["tree"] == 1, "the key ran again")
        rig.cli("fetch", "w/tree", "--out", "upgraded", "--wait", "120s")
        need(rig.intact("tree", "upgraded"), "the upgraded home lacks the result")


def case_an_old_workers_step_on_a_tree_waits_for_its_upgrade():
    with Rig(relays=3) as rig:
        owner = upgraded_worker(rig)
        rig.cli("tasks", "w", user="laptop")
        with last_release():
            task = shell_task("copy", 'cp "$1" data.bin', "reads")
            rig.add_worker("old", owner, tasks=task)
        job = "w", "reagent", "tag=tree", "seconds=held", LARGE, "--key", "tree"
        rig.cli("submit", *job, user="laptop")
        with last_release():
            rig.cli("submit", "old", "copy", "reads=sealrun://w/tree/data.bin", "--key", "step")
        rig.let_end("tree")

        def step():
            return rig.job("status", "old/step")

        def is_told():
            job = step()
            need(job["state"] != "failed", f"the step has spent its key: {job}")
            return "upgraded" in (job.get("waiting") or "")

        until(is_told, "the reason for its wait", 120)
        with last_release():
            rig.cli("worker", "stop", "--wait", "--dir", "old"), rig.kill("old")
        rig.start_worker("old")
        rig.cli("wait", "old/step", "--out", "copied", "--wait", "120s")
        need(rig.intact("tree", "copied"), "the step lacks its source's file")


main(globals())

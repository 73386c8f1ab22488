"""A key with many zeros runs before its task has `require_key`, and then loses them. With CONTROL=1 the task always has it."""

from sites import *

MARK = "require_key = true\n"
PADDED, BARE = "A00001-000002", "A1-2"


def task(rig, is_marked=False):
    return shell_task("once", f"echo FC1 >> {rig.counter}", more=MARK * is_marked)


def run_and_mark(rig, worker):
    if os.environ.get("CONTROL"):
        change_tasks(rig, task(rig), task(rig, True))
    rig.cli("run", worker, "once", "--key", PADDED, "--wait", "60s")
    rig.cli("run", worker, "spend", "tag=plain", "--key", "B00001-000002")
    if not os.environ.get("CONTROL"):
        change_tasks(rig, task(rig), task(rig, True))
    # Only the marked task's keys have come to count.
    rig.cli("run", worker, "reagent", "tag=other", "--key", "B1-2", "--wait", "60s")


def case_on_its_own_worker():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=task(rig))
        run_and_mark(rig, "w")
        state = rig.job("run", "w", "once", "--key", BARE, "--wait", "60s")["state"]
        started_once(rig)
        need(state == "refused", f"the second job is {state}")


def case_on_another_of_its_fleet():
    with Rig() as rig:
        rig.add_user(), found_with_a_hub(rig), add_fleet_worker(rig, "seq", task(rig))
        rig.folders["w"] = rig.dir / "seq"
        run_and_mark(rig, "seq")
        add_fleet_worker(rig, "seq2", task(rig, True)), invite(rig, "bob")
        state = rig.job("run", "seq2", "once", "--key", BARE, "--wait", "60s", user="bob")["state"]
        started_once(rig)
        need(state == "conflict", f"the second job is {state}")


main(globals())

"""A pool runs keys without asking the fleet, and its members do not remember them. So the pool itself must
agree with the fleet on which tasks consume, and must hand in its keys once a task does."""

from pools import *
from sites import started_once


def once(rig, more=""):
    return shell_task("once", f"echo FC1 >> {rig.counter}", more=more)


def case_a_key_that_a_pool_ran_is_spent_once_its_task_needs_a_key():
    with Rig() as rig:
        (member,) = make_pool(rig, [1], once(rig))
        rig.cli("run", "cpu", "once", "--key", "FC1", "--wait", "60s")
        invite(rig, "bob")
        with open(rig.dir / member / "worker.toml", "a") as config:
            config.write("require_key = true\n")
        rig.cli("worker", "reload", "--dir", member)
        state = rig.job("run", member, "once", "--key", "FC1", "--wait", "90s", user="bob")["state"]
        started_once(rig)
        need(state in ("failed", "conflict"), f"the second job is {state}")
        rig.cli("run", member, "once", "--key", "FC2", "--wait", "60s", user="bob")


def case_a_pool_runs_no_key_of_a_task_that_another_worker_marks():
    with Rig() as rig:
        rig.add_user(), found_with_a_hub(rig)
        add_fleet_worker(rig, "seq", once(rig, "require_key = true"))
        rig.cli("run", "seq", "once", "--key", "FC1", "--wait", "60s")
        add_fleet_worker(rig, "ws", once(rig))
        rig.cli("fleet", "pool", "cpu", "ws", "--wait", "60s")
        await_members(rig, "ws")
        invite(rig, "bob")
        job = rig.job("submit", "cpu", "once", "--key", "FC1", user="bob")["job"]

        def is_held():
            started_once(rig)
            return "--without" in (rig.job("status", job, user="bob").get("waiting") or "")

        until(is_held, "the job to wait for the workers to agree", 60)
        started_once(rig)


main(globals())

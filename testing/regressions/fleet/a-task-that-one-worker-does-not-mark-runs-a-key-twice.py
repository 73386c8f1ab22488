"""Two instruments of a fleet have one task, and only the second's has `require_key`. With CONTROL=1 both have."""

from sites import *

MARK = "require_key = true\n"


def two_that_differ(rig):
    task = lambda more: shell_task("sequence", f"echo FC1 >> {rig.counter}", more=more)
    rig.add_user(), found_with_a_hub(rig)
    add_fleet_worker(rig, "seq", task(MARK if os.environ.get("CONTROL") else ""))
    rig.cli("run", "seq", "sequence", "--key", "FC1", "--wait", "60s")
    add_fleet_worker(rig, "seq2", task(MARK))
    invite(rig, "bob")
    rig.cli("run", "seq2", "reagent", "tag=warm", "--key", "warm", "--wait", "60s")


def sequence(rig, worker, key, wait="3s"):
    return rig.job("run", worker, "sequence", "--key", key, "--wait", wait, user="bob")


def waits(rig, worker, key):
    names_the_remedy = lambda: "--without seq/sequence" in (sequence(rig, worker, key).get("waiting") or "")
    until(lambda: started_once(rig) or names_the_remedy(), f"the wait on {worker}", 90)


def case_the_second_waits_for_the_firsts_keys():
    with Rig() as rig:
        two_that_differ(rig)
        if not os.environ.get("CONTROL"):
            waits(rig, "seq2", "FC1")
            with open(rig.dir / "seq/worker.toml", "a") as config:
                config.write(MARK)
            rig.cli("worker", "reload", "--dir", "seq")
        state = sequence(rig, "seq2", "FC1", "60s")["state"]
        started_once(rig)
        need(state in ("failed", "conflict"), f"the second job is {state}")
        need(sequence(rig, "seq2", "FC2", "60s")["state"] == "succeeded", "the next key does not run")


def case_an_administrator_says_that_they_are_different_tasks():
    with Rig() as rig:
        two_that_differ(rig)
        if not os.environ.get("CONTROL"):
            waits(rig, "seq2", "FC2")
        rig.cli("fleet", "coordinator", "--without", "seq/sequence")
        for worker, key in ("seq2", "FC2"), ("seq", "FC3"):
            need(sequence(rig, worker, key, "60s")["state"] == "succeeded", f"{worker} still waits")


def case_the_first_key_ran_where_the_task_is_marked():
    with Rig() as rig:
        task = lambda more: shell_task("sequence", f"echo FC1 >> {rig.counter}", more=more)
        rig.add_user(), found_with_a_hub(rig), add_fleet_worker(rig, "seq2", task(MARK))
        rig.cli("run", "seq2", "sequence", "--key", "FC1", "--wait", "60s")
        add_fleet_worker(rig, "seq", task(MARK if os.environ.get("CONTROL") else ""))
        invite(rig, "bob")
        sequence(rig, "seq", "FC1") if os.environ.get("CONTROL") else waits(rig, "seq", "FC1")
        started_once(rig)


main(globals())

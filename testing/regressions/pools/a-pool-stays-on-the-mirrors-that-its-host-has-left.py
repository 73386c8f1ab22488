"""The pool's host moves from three of the lab's mirrors to three others. Once it shows the move as done, the old ones are switched off.

The pool must go on. CONTROL=1 restarts the host before that.
"""

from mirrors import mirror
from pools import *

CONTROL = os.environ.get("CONTROL") == "1"


def is_on(status, mirrors):
    rows = [it for it in status.get("journal", {}).get("mirrors", []) if it["role"] != "former"]
    return {(it["address"], it["role"], it["lag"]) for it in rows} == {(it, "member", 0) for it in mirrors}


def move(rig, mirrors):
    rig.cli("worker", "mirrors", "--dir", "hub", *(word for it in mirrors for word in ("--use", it)))
    until(lambda: is_on(rig.job("worker", "status", "--dir", "hub"), mirrors), "the host's move", 60)


def case_the_labs_mirrors_are_replaced():
    with Rig() as rig:
        old, new = ([mirror(rig, f"{age}{number}") for number in range(3)] for age in ("old", "new"))
        rig.add_user(), found_with_a_hub(rig), add_fleet_worker(rig, "ws0")
        until(lambda: rig.cli("tasks", "ws0", ok=False).returncode == 0, "ws0 to join", 60)
        move(rig, old)
        rig.cli("fleet", "pool", "cpu", "ws0", "--wait", "60s"), await_members(rig, "ws0")
        rig.cli("run", "cpu", "spend", "tag=before", "--key", "before", "--wait", "60s")
        move(rig, new)
        if CONTROL:
            rig.cli("worker", "stop", "--wait", "--dir", "hub"), rig.start_worker("hub")
        time.sleep(20)
        has_followed = is_on(rig.job("fleet", "status", "cpu"), new)
        for number in range(3):
            rig.kill(f"old{number}")
        job = rig.job("run", "cpu", "spend", "tag=after", "--wait", "60s")
        need(
            job["state"] == "succeeded",
            f"after 60 s the job is {job['state']}; the pool has moved: {has_followed}",
        )


main(globals())

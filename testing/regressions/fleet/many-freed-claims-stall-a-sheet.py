"""Thirty people in turn queue one sheet on a paused worker, and are revoked, which frees its keys. Another worker then gets it."""

from steps import *

TRIGGER = not os.environ.get("CONTROL")
KEYS = [f"FC{row}" for row in range(100, 356)]


def case_freed_keys_leave_nothing_behind():
    with Rig() as rig:
        fleet_with_a_hub(rig), add_fleet_worker(rig, "idle")
        rig.cli("fleet", "pause", "idle", "--wait", "20s")
        sheet = rig.sheet(["task,tag,key"] + [f"reagent,{key},{key}" for key in KEYS])
        kept = lambda: rig.job("fleet", "coordinator")["keys"]
        for user in (f"p{number}" for number in range(30 if TRIGGER else 1)):
            invite(rig, user)
            rig.spawn(user, "batch", sheet, "--worker", "idle", user=user)
            until(lambda: kept() == len(KEYS), "the sheet's keys to be held")
            rig.kill(user), rig.cli("fleet", "revoke", user, "--wait", "20s")
            until(lambda: kept() == 0, "the coordinator to forget the freed keys")
        rig.spawn("sheet", "batch", sheet, "--worker", "seq")
        until(lambda: len(rig.starts()) == len(KEYS), "the sheet's jobs, whose keys are all free", 60)


main(globals())

"""Thirty people in turn queue one sheet on a paused worker, and are revoked, which frees its keys. Another worker then gets it."""

from steps import *

TRIGGER = not os.environ.get("CONTROL")
KEYS = [f"FC{row}" for row in range(100, 356)]


def case_freed_claims_do_not_hold_a_sheet_up():
    with Rig() as rig:
        fleet_with_a_hub(rig), add_fleet_worker(rig, "idle")
        rig.cli("fleet", "pause", "idle", "--wait", "20s")
        sheet = rig.sheet(["task,tag,key"] + [f"reagent,{key},{key}" for key in KEYS])
        queued = lambda: rig.job("worker", "status", "--dir", rig.dir / "idle")["queued"]
        for user in (f"p{number}" for number in range(30 if TRIGGER else 1)):
            invite(rig, user)
            rig.spawn(user, "batch", sheet, "--worker", "idle", user=user)
            until(lambda: queued() == len(KEYS), "the sheet's keys to be held")
            rig.kill(user), rig.cli("fleet", "revoke", user, "--wait", "20s")
            until(lambda: queued() == 0, "the cancels")
        rig.spawn("sheet", "batch", sheet, "--worker", "seq")
        until(lambda: len(rig.starts()) == len(KEYS), "the sheet's jobs, whose keys are all free", 60)


main(globals())

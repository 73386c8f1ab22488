"""Thirty paused workers in turn accept one sheet, whose user is then revoked, which frees its keys. Another worker then gets it."""

from steps import *

TRIGGER = not os.environ.get("CONTROL")
KEYS = [f"FC{row}" for row in range(100, 356)]


def case_freed_claims_do_not_hold_a_sheet_up():
    with Rig() as rig:
        fleet_with_a_hub(rig)
        sheet = rig.sheet(["task,tag,key"] + [f"reagent,{key},{key}" for key in KEYS])
        for number in range(30 if TRIGGER else 1):
            user, worker = f"p{number}", f"w{number}"
            queued = lambda: rig.job("worker", "status", "--dir", rig.dir / worker)["queued"]
            add_fleet_worker(rig, worker), invite(rig, user)
            rig.cli("fleet", "pause", worker, "--wait", "20s")
            rig.spawn(user, "batch", sheet, "--worker", worker, user=user)
            until(lambda: queued() == len(KEYS), f"{worker} to hold the sheet's keys")
            rig.kill(user), rig.cli("fleet", "revoke", user, "--wait", "20s")
            until(lambda: queued() == 0, "the cancels")
            # Its answer follows that of the frees.
            rig.cli("submit", worker, "reagent", "tag=last", "--key", worker)
        rig.spawn("sheet", "batch", sheet, "--worker", "seq")
        until(lambda: len(rig.starts()) == len(KEYS), "the sheet's jobs, whose keys are all free", 60)


main(globals())

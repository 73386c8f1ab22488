"""A row without a key must get the job that its worker has for this very sheet.

CONTROL=1 lets the first request expire without a cancel.
"""

from datetime import datetime

from retries import *


def case_cancelled_and_expired():
    with Rig() as rig:
        lab(rig), second_machine(rig), stop(rig)
        sheet = rig.sheet([HEADER, "w,make,,A,"])
        set_up(rows := batch(rig, sheet, "--ttl", "3s", wait="1s"), "pending")
        if not CONTROL:
            batch(rig, sheet, "--cancel", wait="1s")
        deadline = datetime.fromisoformat(rows[0]["may_start_until"]).timestamp()
        until(lambda: time.time() > deadline + 2, "the request to expire")
        start(rig)
        expect_set_up(rig.job("wait", rows[0]["job"])["state"] == "refused", "the request did not expire")
        set_up(batch(rig, sheet, user="laptop"), "succeeded")
        (row,) = batch(rig, sheet)
        need(
            row["state"] == "succeeded", f"A has run, but its row is {row['state']}, started {row['started']}"
        )


main(globals())

"""A keyless step that `batch --cancel` stopped before its source had a receipt must stay a row like any other.

CONTROL=1 keeps the source's worker on but paused, so that the step is sent before the cancel.
"""

from retries import *

ROWS = [HEADER, "w,make,A,A,", "v,take,,step,sealrun://w/A/x"]


def cancel_the_sheet(rig):
    owner = rig.add_user()
    rig.add_worker("w", owner, tasks=tasks(rig)), rig.add_worker("v", owner, tasks=tasks(rig))
    second_machine(rig), rig.cli("add", "v", rig.addresses["v"], user="laptop")
    pause(rig), CONTROL or stop(rig)
    sheet = rig.sheet(ROWS)
    wanted = ["accepted", "accepted"] if CONTROL else ["pending", "unsent"]
    until(lambda: states(batch(rig, sheet, wait="3s")) == wanted, "the sheet to be begun", 60)
    batch(rig, sheet, "--cancel", wait="5s")
    CONTROL or start(rig)
    rig.cli("resume", "--wait", "60s", ok=False), go_on(rig)
    return sheet


def case_replace_in_one_home():
    with Rig() as rig:
        said = states(batch(rig, cancel_the_sheet(rig), "--replace"))
        need(said == ["succeeded"] * 2, f"the source was replaced, and the rows are {said}")


def case_retried_on_another_machine():
    with Rig() as rig:
        sheet = cancel_the_sheet(rig)
        set_up(batch(rig, sheet, "--retry-failed", user="laptop"), "succeeded", "succeeded")
        said = states(batch(rig, sheet, "--retry-failed"))
        need(said == ["succeeded"] * 2, f"the step has succeeded, but the rows are {said}")


main(globals())

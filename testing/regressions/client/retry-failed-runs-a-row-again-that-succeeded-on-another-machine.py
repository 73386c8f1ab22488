"""`--retry-failed` must give no job to a row whose newest job has succeeded, and one if that has failed.

CONTROL=1 leaves the sheet as it was, without the added row.
"""

from retries import *


def case_row_added_after_again():
    with Rig() as rig:
        lab(rig), second_machine(rig), mark(rig, "broken", "A")
        rows = [HEADER, "w,make,,A,"]
        sheet = rig.sheet(rows)
        set_up(batch(rig, sheet, user="laptop"), "failed")
        unmark(rig, "broken", "A")
        set_up(batch(rig, sheet, "--again"), "succeeded")
        if not CONTROL:
            mark(rig, "broken", "B"), rig.sheet([*rows, "w,make,,B,"])
            set_up(batch(rig, sheet), "succeeded", "failed")
            unmark(rig, "broken", "B")
        # Without --resume it names the job that succeeded, and says "--resume keeps their jobs".
        batch(rig, sheet, "--retry-failed", "--resume", user="laptop")
        need(rig.starts()["A"] == 2, f"A failed once and succeeded once, but has {rig.starts()['A']} starts")


def case_newest_has_failed_too():
    with Rig() as rig:
        lab(rig), second_machine(rig), mark(rig, "broken", "A")
        rows = [HEADER, "w,make,,A,"]
        sheet = rig.sheet(rows)
        set_up(batch(rig, sheet, user="laptop"), "failed")
        set_up(batch(rig, sheet, "--retry-failed"), "failed")
        unmark(rig, "broken", "A")
        if not CONTROL:
            rig.sheet([*rows, "w,make,,B,"])
        said = states(batch(rig, sheet, "--retry-failed", "--resume", user="laptop"))
        need(said[0] == "succeeded", f"A is {said[0]}, and got no new job: {dict(rig.starts())}")


main(globals())

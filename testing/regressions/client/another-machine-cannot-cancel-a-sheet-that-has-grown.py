"""While the worker answers, `batch --cancel` must stop a sheet's rows without keys from any machine.

CONTROL=1 adds no row to the sheet.
"""

from retries import *

ROWS = [HEADER, "w,make,,A,", "w,make,,B,"]


def add_a_row(rig):
    sheet = rig.sheet(ROWS if CONTROL else [*ROWS, "w,make,C,C,"])
    rig.cli("batch", sheet, "--leave", "--wait", "60s")
    return sheet


def case_a_retry_is_missed_in_silence():
    with Rig() as rig:
        lab(rig), second_machine(rig), mark(rig, "broken", "A")
        set_up(batch(rig, rig.sheet(ROWS), user="laptop"), "failed", "succeeded")
        unmark(rig, "broken", "A"), pause(rig)
        set_up(batch(rig, rig.sheet(ROWS), "--retry-failed", "--leave"), "accepted", "succeeded")
        rows = batch(rig, add_a_row(rig), "--cancel", user="laptop")
        go_on(rig), drain(rig)
        need(rig.starts()["A"] == 1, f"--cancel gave {states(rows)}, and then the retry of A started")


def case_the_first_rows_are_called_unsent():
    with Rig() as rig:
        lab(rig), second_machine(rig), pause(rig)
        set_up(batch(rig, rig.sheet(ROWS), "--leave"), "accepted", "accepted")
        rows = batch(rig, add_a_row(rig), "--cancel", "--resume", user="laptop")
        go_on(rig), drain(rig)
        need(
            not rig.starts(),
            f"--cancel --resume gave {states(rows)}, and then {sorted(rig.starts())} started",
        )


main(globals())

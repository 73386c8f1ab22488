"""A repeated sheet must show the job that has each key now. CONTROL=1 lets the desktop see the failure first."""

from retries import *


def case_retried_on_another_machine():
    with Rig() as rig:
        lab(rig), second_machine(rig), mark(rig, "broken", "A"), pause(rig)
        set_up(batch(rig, sheet := rig.sheet([HEADER, "w,make,A,A,"]), "--leave"), "accepted")
        go_on(rig)
        for user in ["laptop"] + ["alice"] * CONTROL:
            set_up(batch(rig, sheet, user=user), "failed")
        unmark(rig, "broken", "A")
        set_up(batch(rig, sheet, "--retry-failed", user="laptop"), "succeeded")
        need(states(rows := batch(rig, sheet)) == ["succeeded"], f"the desktop shows {states(rows)}")


main(globals())

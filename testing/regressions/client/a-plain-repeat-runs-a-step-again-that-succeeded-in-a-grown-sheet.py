"""A repeat with no option must not run a step that has succeeded on the user's other machine.

CONTROL=1 adds no row to the desktop's sheet.
"""

import rig as harness
from retries import *

ROWS = [HEADER, "w,make,A,A,", "w,take,,step,sealrun://w/A/x"]


def fail_on_both(rig):
    lab(rig), second_machine(rig), mark(rig, "broken", "A")
    for user in "laptop", "alice":
        set_up(batch(rig, rig.sheet(ROWS), user=user), "failed", "failed")
    unmark(rig, "broken", "A")
    return rig.sheet(ROWS + ([] if CONTROL else ["w,make,,B,"]), "desktop.csv")


def look_from_the_laptop(rig):
    need(rig.starts()["step"] == 1, "set-up: the step has not run")
    batch(rig, "sheet.csv", user="laptop")
    need(rig.starts()["step"] == 1, f"starts: {dict(rig.starts())}")


def case_replaced_before_the_upgrade():
    with Rig() as rig:
        harness.BINARY = Path(os.environ.get("SEALRUN_060") or sys.exit(77))
        try:
            batch(rig, fail_on_both(rig), "--replace"), stop(rig)
        finally:
            harness.BINARY = BINARY
        start(rig), look_from_the_laptop(rig)


def case_run_anew_with_this_release():
    with Rig() as rig:
        sheet = fail_on_both(rig)
        rig.cli("run", "w", "make", "tag=A", "--key", "A", "--replace")
        batch(rig, sheet, "--again"), look_from_the_laptop(rig)


def case_run_anew_and_then_retried():
    with Rig() as rig:
        sheet = fail_on_both(rig)
        batch(rig, sheet, "--again")
        batch(rig, sheet, "--retry-failed"), look_from_the_laptop(rig)


main(globals())

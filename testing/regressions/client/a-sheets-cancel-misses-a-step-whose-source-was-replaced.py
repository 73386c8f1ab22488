"""A step that has yet to be sent for its new source must not start after its sheet was cancelled.

CONTROL=1 sends the step before the cancel.
"""

from retries import *


def case_the_sheet_is_collected_after_its_cancel():
    with Rig() as rig:
        lab(rig), mark(rig, "broken", "A")
        sheet = rig.sheet([HEADER, "w,make,A,A,", "w,take,,step,sealrun://w/A/x"])
        set_up(batch(rig, sheet), "failed", "failed")
        unmark(rig, "broken", "A")
        rig.cli("run", "w", "make", "tag=A", "--key", "A", "--replace")
        pause(rig)
        if CONTROL:
            set_up(batch(rig, sheet, "--leave"), "succeeded", "accepted")
        said = states(batch(rig, sheet, "--cancel"))
        go_on(rig), batch(rig, sheet)
        need(not rig.starts()["step"], f"--cancel gave {said}, and then a plain repeat started the step")


main(globals())

"""A sheet's cancel that is saved while the line is down must cover every open row of this home.

CONTROL=1 leaves the line up.
"""

from retries import *


def case_step_whose_source_was_replaced():
    with Rig() as rig:
        line = Line(rig)
        lab(rig, urls=line.urls), mark(rig, "broken", "A")
        sheet = rig.sheet([HEADER, "w,make,A,A,", "w,take,,step,sealrun://w/A/x"])
        set_up(batch(rig, sheet), "failed", "failed")
        unmark(rig, "broken", "A")
        rig.cli("run", "w", "make", "tag=A", "--key", "A", "--replace")
        pause(rig)
        set_up(batch(rig, sheet, "--replace", "--leave"), "succeeded", "accepted")
        line.is_cut = not CONTROL
        done = rig.cli("batch", sheet, "--cancel", "--wait", "10s", ok=False)
        line.is_cut = False
        if "no job was cancelled" in done.stderr:
            return "the cancel was refused"
        rig.cli("resume", "--wait", "60s", ok=False)
        go_on(rig), drain(rig)
        need(not rig.starts()["step"], f"the step ran after: {done.stderr.strip().splitlines()[-1]}")


main(globals())

"""A row whose mistyped key met other work is a `conflict`. `--retry-failed` must leave it, and that work's key, alone.

CONTROL=1 repeats the sheet without the option.
"""

from retries import *

RETRY = () if CONTROL else ("--retry-failed",)


def case_reagent():
    with Rig() as rig:
        lab(rig), pause(rig), mark(rig, "broken", "B")
        rig.cli("submit", "w", "use", "tag=S1", "--key", "FC1")
        rig.cli("cancel", "w/FC1", ok=False), go_on(rig)
        # The first row should have said FC7.
        sheet = rig.sheet([HEADER, "w,use,FC1,S7,", "w,make,B,B,"])
        set_up(batch(rig, sheet), "conflict", "failed")
        rows = batch(rig, sheet, *RETRY)
        need(not rig.starts()["S7"], f"the conflict is now {rows[0]['state']}; starts: {dict(rig.starts())}")


def case_another_sheets_task():
    with Rig() as rig:
        lab(rig), mark(rig, "broken", "align")
        first = rig.sheet([HEADER, "w,make,S1,align,"], "first.csv")
        other = rig.sheet(["worker,task,key,tag", "w,spend,S1,count"], "other.csv")
        set_up(batch(rig, first), "failed")
        set_up(batch(rig, other), "conflict")
        batch(rig, other, *RETRY), unmark(rig, "broken", "align")
        rows = batch(rig, first, "--retry-failed")
        need(
            states(rows) == ["succeeded"],
            f"the failed row is now {states(rows)}; starts: {dict(rig.starts())}",
        )


main(globals())

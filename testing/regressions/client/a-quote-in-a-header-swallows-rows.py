"""A heading opens a quote, and a later row's quote closes it. CONTROL=1 leaves the first out."""

from rig import *

QUOTE = "" if os.environ.get("CONTROL") else '"'


def case_each_row_runs_or_the_sheet_stops():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        sheet = rig.sheet([f"key,tag,{QUOTE}notes", "A,a,", 'B,b,"redo"', "C,c,"])
        done = rig.cli("batch", sheet, "--worker", "w", "--task", "spend", ok=False)
        ran = sorted(rig.starts())
        if done.returncode:
            need(not ran and "quote" in done.stderr, f"{ran} ran, and it said {done.stderr!r}")
        else:
            need(ran == ["a", "b", "c"], f"it exited with 0, and only {ran} ran")


main(globals())

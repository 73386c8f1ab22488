"""A sheet of 20 rows (2 conditions, 10 replicates) is pasted below a one-row trial. CONTROL=1: 3 conditions."""

from steps import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_rows_that_ran_in_another_sheet_do_not_run_again_unasked():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        flags, rows = ["--worker", "w", "--task", "spend"], list("xyz" if CONTROL else "xy") * 10
        rig.cli("batch", rig.sheet(["tag", "blank"], "plate.csv"), *flags)
        rig.cli("batch", rig.sheet(["tag", *rows], "extra.csv"), *flags)
        done = rig.cli("batch", rig.sheet(["tag", "blank", *rows], "plate.csv"), *flags, ok=False)
        need(rig.starts()["x"] == 10, f"{done.stderr.strip()!r}, starts {dict(rig.starts())}")


main(globals())

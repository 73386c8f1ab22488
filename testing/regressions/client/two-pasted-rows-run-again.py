"""Two extra samples ran in a sheet of their own, and are then pasted below the plate's. CONTROL=1: three."""

from steps import *


def case_rows_that_ran_in_another_sheet_do_not_run_again_unasked():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        flags, plate = ["--worker", "w", "--task", "spend"], [f"p{n}" for n in range(6)]
        extra = list("xyz" if os.environ.get("CONTROL") else "xy")
        rig.cli("batch", rig.sheet(["tag", *plate], "plate.csv"), *flags)
        rig.cli("batch", rig.sheet(["tag", *extra], "extra.csv"), *flags)
        done = rig.cli("batch", rig.sheet(["tag", *plate, *extra], "plate.csv"), *flags, ok=False)
        need(
            rig.starts()["x"] == 1,
            f"exit {done.returncode} {done.stderr.strip()!r}, starts {dict(rig.starts())}",
        )
        rig.cli("batch", rig.sheet(["tag", *plate, *extra, "new"], "plate.csv"), *flags, "--resume")
        need(
            rig.starts() == dict.fromkeys([*plate, *extra, "new"], 1), f"with --resume: {dict(rig.starts())}"
        )


main(globals())

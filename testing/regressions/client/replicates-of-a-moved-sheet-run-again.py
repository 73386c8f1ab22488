"""A sheet of 20 replicates and 4 other rows is saved under a new name, with the 4 edited. CONTROL=1: the 20 rows differ from each other."""

from steps import *


def case_a_sheet_that_shares_20_of_24_rows_asks():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        flags = ["--worker", "w", "--task", "spend"]
        shared = [f"c{n}" if os.environ.get("CONTROL") else "c" for n in range(20)]
        rig.cli("batch", rig.sheet(["tag", *shared, *"abde"], "plate.csv"), *flags)
        done = rig.cli("batch", rig.sheet(["tag", *shared, *"pqrs"], "plate-v2.csv"), *flags, ok=False)
        starts = sum(rig.starts()[tag] for tag in set(shared))
        need(
            starts == 20,
            f"exit {done.returncode} {done.stderr.strip()!r}, and the 20 rows started {starts} times",
        )


main(globals())

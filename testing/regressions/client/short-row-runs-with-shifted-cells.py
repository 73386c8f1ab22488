"""A row lacks a cell, and the sheet's last column is one that is skipped."""

from rig import *

CONTROL = bool(os.environ.get("CONTROL"))


def case_a_row_with_too_few_cells_is_an_error():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        faults = []
        for name, rows, flags in [
            (
                "ignored",
                ["worker,task,key,tag,operator", "w,reagent,FC1,S1,bob", "w,reagent,S2,bob"],
                ["--ignore-column", "operator"],
            ),
            ("skipped", ["key,tag,operator", "FC3,S3,eve", "S4,eve"], ["--worker", "w", "--task", "reagent"]),
        ]:
            if CONTROL:
                rows = [row.rsplit(",", 1)[0] for row in rows]
            done = rig.cli("batch", rig.sheet(rows, f"{name}.csv"), *flags, ok=False)
            jobs = [(job["key"], job["params"]) for job in map(json.loads, done.stdout.splitlines())]
            if done.returncode != 1 or jobs:
                faults.append(f"{name}: exit {done.returncode}, and it ran {jobs}")
        need(not faults and not rig.starts(), "; ".join(faults))


main(globals())

"""A row whose folder holds its whole result is not called `unsaved`, also after `delete` has freed the worker's copy.

CONTROL=1 deletes nothing.
"""

from rig import *


def case_a_sheet_that_grows():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        rows = ["worker,task,key,tag,bytes", "w,reagent,FC1,FC1,300000", "w,reagent,FC2,FC2,100"]
        rig.cli("batch", rig.sheet(rows), "--out", "results")
        if os.environ.get("CONTROL") != "1":
            rig.cli("delete", "w/FC1")
            rig.cli("delete", "w/FC2")
        done = rig.cli("batch", rig.sheet([*rows, "w,reagent,FC3,FC3,100"]), "--out", "results", ok=False)
        states = {job["key"]: job["state"] for job in map(json.loads, done.stdout.splitlines())}
        need(all(rig.intact(key, f"results/{key}") for key in states), "a result is not in its folder")
        need(
            done.returncode == 0,
            f"all three are whole in their folders, and `batch` exited {done.returncode}: {states}",
        )


main(globals())

"""A writer in the background has the name of a listed daemon, and `outputs` does not name its file. CONTROL=1 lists none."""

from rig import *

SCRIPT = "(echo 1; sleep 15; echo 2) > rows & until [ -s rows ]; do sleep 0.1; done"


def case_a_success_has_all_its_rows():
    with Rig() as rig:
        more = "" if os.environ.get("CONTROL") else 'daemons = ["bash"]'
        rig.add_worker("w", rig.add_user(), tasks=shell_task("fit", SCRIPT, more=more))
        if rig.job("run", "w", "fit", "--out", "got")["state"] == "succeeded":
            rows = (rig.dir / "got/rows").read_text().split()
            need(rows == ["1", "2"], f"it succeeded with the rows {rows}")


main(globals())

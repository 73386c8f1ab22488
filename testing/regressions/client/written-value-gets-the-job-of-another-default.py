"""A row with an empty cell ran under the default 151, and again under the new default 300. Its user then writes 151 in the cell.
CONTROL=1: the lab does not change the default."""

from steps import *

TASK = """[tasks.e]
command = ["echo", "{cycles}"]
params.sample = { type = "string" }
params.cycles = { type = "int", default = 151 }
"""


def case_a_row_gets_a_job_that_ran_with_its_value():
    with Rig() as rig:
        rig.add_worker("w", rig.add_user(), tasks=TASK)

        def batch(row, *more):
            return rig.job("batch", rig.sheet(["sample,cycles", row]), "--worker", "w", "--task", "e", *more)

        batch("S1,")
        if not os.environ.get("CONTROL"):
            change_tasks(rig, "default = 151", "default = 300")
        batch("S1,", "--again")
        job = batch("S1,151")
        need(
            job["stdout"] == "151\n", f"the row asks for 151, and got {job['stdout']!r} with exit {job['rc']}"
        )


main(globals())

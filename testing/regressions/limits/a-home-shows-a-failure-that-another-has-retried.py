"""A row with a key fails, and another machine retries it. The sheet must then give the retry on both."""

from pools import *

with Rig() as rig:
    mended = rig.lab / "mended"
    rig.add_worker("w", rig.add_user(), tasks=shell_task("tool", f"test -e {mended}"))
    second_machine(rig)
    sheet = rig.sheet(["worker,task,key", "w,tool,A"])
    need(in_state(batch(rig, sheet), "failed"), "the row did not fail")
    mended.touch()
    retried = in_state(batch(rig, sheet, "--retry-failed", user="laptop"), "succeeded")
    need(retried, "the retry did not succeed")
    [job] = batch(rig, sheet)
    need(job["job"] == retried[0]["job"], f"the first home still gives the job that {job['state']}")

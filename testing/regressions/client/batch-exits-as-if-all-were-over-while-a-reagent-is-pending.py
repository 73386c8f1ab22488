"""`batch` must exit with 14 while a row is pending, since that row may still start.

CONTROL=1 leaves out the colleague's run, for which the pending row is held back.
"""

from retries import *


def case_row_that_is_held_back():
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner, tasks=tasks(rig)), rig.add_worker("spare", owner, tasks=tasks(rig))
        rig.add_colleague("bob", "spare"), mark(rig, "broken", "A")
        rig.cli("run", "spare", "make", "tag=A", "--key", "A", ok=False)
        sheet = rig.sheet([HEADER, "spare,make,A,A,", "w,use,FC1,FC1,"])
        stop(rig), set_up(batch(rig, sheet, wait="3s"), "failed", "pending")
        if not CONTROL:
            rig.cli("run", "spare", "use", "tag=FC1", "--key", "FC1", user="bob")
        done = rig.cli("batch", sheet, "--wait", "10s", ok=False)
        said = sorted(json.loads(line)["state"] for line in done.stdout.splitlines())
        need(said == ["failed", "pending"], f"set-up: the rows are {said}")
        need(done.returncode == 14, f"a row is pending, but batch exited with {done.returncode}")


main(globals())

"""A left-over helper waits for input, and would then add to a listed output. In the control the task lists no `outputs`."""

from rig import *

CONTROL = os.environ.get("CONTROL") == "1"


def case_a_success_has_what_its_helper_writes():
    with Rig() as rig:
        script = "mkfifo $TMPDIR/input; echo 1 > reads; (read -t 50 <>$TMPDIR/input; echo 2 >> reads) &"
        more = 'linger = "2s"\n' + 'outputs = ["reads"]' * (not CONTROL)
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more=more))
        job = rig.job("run", "w", "seq", "--out", "got")
        lines = (rig.dir / "got/reads").read_text().split()
        need(job["state"] != "succeeded" or lines == ["1", "2"], f"it succeeded with {lines}: {job['note']}")


main(globals())

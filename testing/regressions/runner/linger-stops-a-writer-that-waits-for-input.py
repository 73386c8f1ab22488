"""A task sets `linger`, and its detached helper waits longer than that for input. In the control it waits less."""

from rig import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_success_has_what_its_helper_writes():
    with Rig() as rig:
        helper = f"cd /; read -t {50 if TRIGGER else 1} <>$TMPDIR/input; echo reads > $SEALRUN_OUT/reads.txt"
        script = f"mkfifo $TMPDIR/input; setsid bash -c '{helper}' </dev/null >/dev/null 2>&1 &"
        rig.add_worker("w", rig.add_user(), tasks=shell_task("seq", script, more='linger = "5s"'))
        job = rig.job("run", "w", "seq", "--out", "got", "--wait", "70s")
        need(job["state"] in ("succeeded", "failed"), f"it did not end: {job}")
        need(
            job["state"] != "succeeded" or (rig.dir / "got/reads.txt").exists(),
            f"it succeeded without reads.txt; note: {job.get('note')!r}",
        )


main(globals())

from steps import *

TRIGGER = not os.environ.get("CONTROL")


def case_a_success_has_what_its_detached_helper_writes():
    """The helper leaves the session, waits 15 s for an instrument, and then saves."""
    with Rig() as rig:
        helper = f"cd /; sleep {15 if TRIGGER else 3}; echo reads > $SEALRUN_OUT/reads.txt"
        rig.add_worker(
            "w",
            rig.add_user(),
            tasks=shell_task(
                "seq", f"setsid sh -c '{helper}' </dev/null >/dev/null 2>&1 &", more="require_key = true"
            ),
        )
        job = rig.job("run", "w", "seq", "--key", "FC1", "--out", "got", "--wait", "90s")
        need(
            job["state"] != "succeeded" or (rig.dir / "got/reads.txt").exists(),
            f"it succeeded without reads.txt; note: {job.get('note')!r}",
        )


main(globals())

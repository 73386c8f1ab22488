"""One home leaves a replacement for a worker that is off. The other must not say "it never will", and its cancel of the key must
stop the replacement. CONTROL=1 has the first home do both."""

from two_homes import *


def leave_a_replacement(rig):
    cancel_a_typo(rig), stop(rig)
    return rig.job("submit", "w", *FC1, "--replace", "--leave")["job"]


def case_status():
    with Rig() as rig:
        leave_a_replacement(rig)
        said = rig.cli("status", "w/FC1", user=MOVER, ok=False).stdout
        need("never will" not in said, f"a replacement waits, but: {said!r}")


def case_cancel():
    with Rig() as rig:
        heir = leave_a_replacement(rig)
        rig.cli("cancel", "w/FC1", "--leave", user=MOVER, ok=False), start(rig)
        job = rig.job("wait", heir, "--wait", "60s")
        need(job["state"] == "cancelled" and not rig.starts(), f"the replacement is {job['state']}")


main(globals())

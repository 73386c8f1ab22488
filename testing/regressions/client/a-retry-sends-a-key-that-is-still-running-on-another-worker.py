"""No key that is still open on another worker is sent, unless one sheet names both.

CONTROL=1 leaves out the first, failed job, so that the command is no replacement.
"""

from retries import *


def check(*command):
    with Rig() as rig:
        owner = rig.add_user()
        rig.add_worker("w", owner, tasks=tasks(rig)), rig.add_worker("spare", owner, tasks=tasks(rig))
        sheet = rig.sheet([HEADER, "w,make,A,A,"])
        if not CONTROL:
            mark(rig, "broken", "A"), set_up(batch(rig, sheet), "failed"), unmark(rig, "broken", "A")
        before = rig.starts()["A"]
        mark(rig, "held", "A")
        try:
            rig.cli("submit", "spare", "make", "tag=A", "--key", "A")
            until(lambda: rig.starts()["A"] > before, "the start on spare")
            rig.cli(*command, "--wait", "5s", ok=False)
        finally:
            unmark(rig, "held", "A")
        drain(rig)
        need(rig.starts()["A"] == before + 1, "A started on w while it was running on spare")


def case_retry_failed():
    check("batch", "sheet.csv", "--retry-failed")


def case_replace():
    check("submit", "w", "make", "tag=A", "--key", "A", "--replace")


main(globals())

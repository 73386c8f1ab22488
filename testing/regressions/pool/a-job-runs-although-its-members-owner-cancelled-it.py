"""A pool's job waits on a member, and is cancelled there. CONTROL=1 cancels it in its pool."""

from pools import *


def stays_cancelled(*words):
    with Rig() as rig:
        job = queue_on_a_member(rig)
        if os.environ.get("CONTROL") == "1":
            rig.cli("cancel", job, "--wait", "60s", ok=False)
        else:
            rig.cli(*words, job[:16])
        rig.let_end("direct")
        ended = rig.job("wait", job, "--wait", "60s")
        need((ended["state"], ended["started"]) == ("cancelled", False), f"it has {ended['state']}")
        need(not rig.starts()["A"], "it has run")


def case_by_the_members_owner():
    stays_cancelled("worker", "cancel", "--dir", "ws0")


def case_by_the_fleets_administrator():
    stays_cancelled("fleet", "cancel", "--wait", "60s", "ws0")


main(globals())

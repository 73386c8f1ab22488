"""Two homes of one identity have seen FC1 cancelled on `w`. One saves a replacement that it cannot send yet, and the other then runs
FC1 on `spare`. Neither worker is in a fleet. With CONTROL=1 the same home does both."""

from two_homes import *


def case_the_replacement_is_pending():
    with Rig() as rig:
        cancel_a_typo(rig), rig.kill("w"), rig.kill("relay0")
        job = rig.job("submit", "w", *FC1, "--replace", "--wait", "5s")
        need(job.get("state") == "pending", "set-up: no pending request")
        rig.start_relay(0), start(rig), move(rig)
        rig.cli("resume", "--wait", "60s", ok=False)
        rig.cli("wait", "w/FC1", "--wait", "60s", ok=False)
        need_one_start(rig)


main(globals())

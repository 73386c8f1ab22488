"""Two homes of one identity have seen FC1 cancelled on `w`. One replaces that job, and the other then sends FC1 to `spare` while `w`
is off. Neither worker is in a fleet. With CONTROL=1 the same home does both."""

from two_homes import *


def case_the_replacement_is_left():
    with Rig() as rig:
        cancel_a_typo(rig), rig.kill("w")
        rig.cli("submit", "w", *FC1, "--replace", "--leave")
        move(rig), start(rig)
        rig.cli("wait", "w/FC1", "--wait", "60s", ok=False)
        need_one_start(rig)


def case_nobody_answers():
    with Rig() as rig:
        cancel_a_typo(rig)
        rig.cli("run", "w", *FC1, "--replace")
        rig.kill("w"), rig.kill("relay0")
        move(rig, "5s"), rig.start_relay(0)
        rig.cli("resume", "--wait", "60s", user=MOVER, ok=False)
        rig.cli("wait", "spare/FC1", "--wait", "60s", user=MOVER, ok=False)
        need_one_start(rig)


main(globals())

"""Two of a lab's own mirrors are declared dead. They start again on their disks, while the third is on or off."""

from replaced import *


def bring_back_the_dead(is_third_on):
    with Rig() as rig:
        rig.add_worker("w", rig.add_user())
        own = [mirror(rig, f"m{index}") for index in range(3)]
        use(rig, own)
        ended = succeed_without(rig, "m2")
        dead = own[:2] if TRIGGER else []
        for index in range(len(dead)):
            rig.kill(f"m{index}")
        mirror(rig, "m2", *[word for address in dead for word in ("--lost", address)])
        first = recover(rig, [word for address in own for word in ("--mirror", address)], dead)
        if not is_third_on:
            rig.kill("m2")
        for index in range(len(dead)):
            mirror(rig, f"m{index}")
        return need_no_other_outcome(rig, ended, first)


def case_a_job_has_one_outcome_while_the_survivor_is_off():
    return bring_back_the_dead(False)


def case_a_job_has_one_outcome_while_the_survivor_is_on():
    return bring_back_the_dead(True)


main(globals())

"""A cut-off original returns to one silent node, and one that was restored and rebooted. Its copy has run a job that has a key
but is no reagent. CONTROL=1 restores nothing."""

from aftermath import *


def case_the_key_runs_once():
    with Machines(relays=3) as rig:
        repeat_at_a_cut_off_original(rig, "spend", *FC1[1:])
        started_once(rig)


main(globals())

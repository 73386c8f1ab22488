"""The institute is at its `--storage`. A worker is then switched off, and a user collects a small keyed result from the mirrors."""

from quotas import *


def case_a_result_that_was_deposited_before():
    with Rig() as rig:
        institute(rig, fake_clock(rig))
        rig.cli("submit", "w", "reagent", "tag=FC1", "bytes=2000", "seconds=1", "--key", "FC1")
        time.sleep(5)
        reach_the_quota(rig)
        pass_days(rig, 10)
        time.sleep(10)
        collect(rig)


main(globals())

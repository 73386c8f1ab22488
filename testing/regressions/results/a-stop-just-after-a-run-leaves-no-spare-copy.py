"""A reagent's result outlasts rot and a new disk, although its worker was stopped at once. CONTROL=1 flips no bit."""

from rot import *


def case_a_reagents_result_outlasts_a_disk_that_goes_after_the_all_clear():
    outlast_rot_and_a_new_disk("--key", "FC1")


main(globals())

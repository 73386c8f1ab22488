"""A result without a key outlasts unseen rot and a disk that goes after the all-clear. CONTROL=1 flips no bit."""

from rot import *


def case_a_result_outlasts_a_disk_that_goes_after_the_all_clear():
    outlast_rot_and_a_new_disk()


main(globals())

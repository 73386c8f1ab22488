"""A disk drops the write of a short job without `require_key`, and Linux tells another program. CONTROL=1 drops none."""

from volumes import *


def case_a_short_job():
    drop_an_early_write("", seconds=0)


main(globals())

"""A disk drops a job's first write, and Linux tells another program of it. CONTROL=1 drops none."""

from volumes import *


def case_a_short_reagent():
    drop_an_early_write("require_key = true", seconds=0)


def case_a_long_job():
    drop_an_early_write("", seconds=7)


main(globals())

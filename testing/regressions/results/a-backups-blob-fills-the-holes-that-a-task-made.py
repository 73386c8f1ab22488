"""A run punches out what it has written. A backup from before that stands in for the worker's disk for a moment, and the
real disk then returns. CONTROL=1 never starts the backup."""

from aftermath import *


def case_holes_over_data():
    keeps_what_the_run_wrote(fill("urandom"), "fallocate --punch-hole --length 64M data.bin")


def case_a_file_that_was_cut_short():
    keeps_what_the_run_wrote(fill("urandom"), "truncate --size 1M data.bin")


main(globals())

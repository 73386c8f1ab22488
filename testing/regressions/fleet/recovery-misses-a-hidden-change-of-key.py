"""The relay hides what it was told. With CONTROL=1, Alice reads the roster before the coordinator is lost."""

from sites import *


def case_only_its_user_knows_of_it():
    recover_after_changes_of_key(is_hidden=True)


main(globals())

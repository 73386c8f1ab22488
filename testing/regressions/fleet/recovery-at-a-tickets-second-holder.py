"""`seq2` joins and runs FC1. The relay's host hides its joining, another machine uses its ticket, and the coordinator is recovered
there without its old host. CONTROL=1 hides nothing."""

from sites import *


def case_a_ticket_that_the_last_coordinator_ordered():
    recover_at_a_second_holder(is_left=False)


main(globals())

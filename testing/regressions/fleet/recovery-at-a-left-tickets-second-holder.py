"""As recovery-at-a-tickets-second-holder, but the ticket is made while the coordinator is off, and the relay's host also hides that
the coordinator came back and ordered it. CONTROL=1 hides nothing."""

from sites import *


def case_a_ticket_that_seems_only_left():
    recover_at_a_second_holder(is_left=True)


main(globals())

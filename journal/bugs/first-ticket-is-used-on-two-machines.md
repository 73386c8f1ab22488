# A fleet's first ticket made two coordinators

The first appointment named a ticket, and only the relay said who had used it. A relay that showed two machines each its
own use made both the host, and a key ran on each.

Nothing on those machines can tell them apart, so somebody else must choose. The founder's home now confirms one address,
in the next command that reads the roster. The documented commands include such a one. A founder who hands out every
ticket and invitation first must run `fleet status` afterwards, and the waiting job says so.

An unconfirmed ticket has given out no key. So a first ticket that is issued again no longer begins a census, which used to
wait for a waiver of the very worker that was running.

The script is `testing/regressions/fleet/first-ticket-is-used-on-two-machines.py`.

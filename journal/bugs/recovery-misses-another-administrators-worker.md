# A recovery missed a worker that the relay hid

One administrator enrolled a worker, which spent a key. The relay hid that enrolment from the other, who recovered the coordinator
and gave up its old host. Only that host could have told the census of the hidden worker, so the key ran again. The same could
happen at the upgrade of a fleet, which has no old host to ask.

Only a ticket's issuer is sure to know of it. So a census now waits for every other administrator, whose home first hands over the
entries, or the old roster, that [the log](../roster-log.md) lacks.

A ticket whose use was hidden had two more ways past a census. A second machine could use it, and its upload then stood for the first's.
Or it was withdrawn and issued again. A census now waits for every ticket that was unused when it began, and if the host has changed,
nobody can use such a ticket.

The scripts, in `testing/regressions/fleet/`, are `recovery-misses-another-administrators-worker.py`, `upgrade-misses-a-hidden-worker.py`
and `ticket-is-used-again-after-a-recovery.py`.

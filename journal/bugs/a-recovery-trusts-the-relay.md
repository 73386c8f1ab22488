# A recovery of the coordinator trusts the relay

**Partly open.** **Found by** reading [the roster's log](../roster-log.md).

**A key ran twice.** A machine used a ticket and ran a reagent. The relay hid that, a second machine used the same ticket, and an
administrator recovered the coordinator there and gave up its last host. The second machine's upload ended the census's wait for the
ticket, so nobody waited for the first one's keys.

**Fixed** for a ticket that is in the administrator's log: `fleet coordinator --recover` refuses that worker. A worker with a new name will do, and the
census then waits for the old ticket. The test is `fleet/recovery-at-a-tickets-second-holder.py`. The check is in the command, so the simulator does not run it.

**Open** for a ticket that was made while the coordinator was silent, if the relay also hides that it came back and ordered the ticket.
`fleet/recovery-at-a-left-tickets-second-holder.py` is expected to fail. To refuse that too would end every fleet whose only worker is lost. The
fix is a ticket that the recovery itself makes, which no earlier coordinator can take. Until then, give a ticket to only one machine.

**Open, from reading only.** Such a recovery can also miss a `rotate-key` that only the last host ordered. The old key then counts until that person
or a worker hands over the entry. A census asks workers and administrators, and cannot wait for every person.

# A recovery of the coordinator trusts the relay

**Partly open.** **Found by** reading [the roster's log](../roster-log.md).

**A key ran twice.** A machine used a ticket and ran a reagent. The relay hid that, a second machine used the same ticket, and an
administrator recovered the coordinator there and gave up its last host. The second machine's upload ended the census's wait for the
ticket, so nobody waited for the first one's keys.

**Fixed** for a ticket that is in the administrator's log: `fleet coordinator --recover` refuses that worker. A worker with a new name will do, and the
census then waits for the old ticket. The test is `fleet/recovery-at-a-tickets-second-holder.py`. The check is in the command, so the simulator does not run it.

**Fixed** too for a ticket that was made while the coordinator was silent, if the relay also hides that it came back and ordered the ticket.
The census waits for `WORKER/ticket` until an administrator gives that up by name. The tests are `fleet/recovery-at-a-left-tickets-second-holder.py`
and the story `a_recovery_at_a_newcomer_waits_for_an_earlier_holder_of_its_ticket`. Three other ways were considered and not built:

- To refuse that worker too would end every fleet whose only worker is lost.
- To wait under the worker's own name would make one waiver give up both machines, although the second may have keys too.
- A ticket that the recovery itself makes would need no waiver, but is a new way to enrol.

**An old key came back.** Such a recovery also missed a `rotate-key` that only the last host had ordered. That needed no lie, since the mirrors were
never told of it. The old key ran reagents, and could take the name for good with a `rotate-key` of its own.

**Fixed** for an honest relay. `rotate-key` stores its succession on the mirrors once it is ordered, and the recovery reads it from there. The test is
`fleet/recovery-misses-a-change-of-key.py`. It also showed that a person whose joining a recovery had missed could never change keys again, since the bar on
their invitation outlasted its use.

It is [a limit](../the-limits.md) if the relay hides that too, and `limits/a-key-that-a-recovery-brought-back-can-be-revoked.py` checks the remedy. The old key then counts until that person or a worker
hands over the entry. Only the person is sure to know, and a census cannot wait for every person.

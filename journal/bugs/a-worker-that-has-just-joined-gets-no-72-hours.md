# A worker that had just joined got no 72 hours

- **Found by.** A model that tested fleets.
- **How it showed.** It was enrolled while stopped. With the coordinator off at its start, it ran nothing.
- **Cause.** Only a worker whose ticket was older than the coordinator got a first lease.
- **Fix.** Every worker does, from the last edit that it reads, unless a census awaits an administrator. Whatever it lacks was ordered after
  that edit.
- **Tests.** `fleet/a-worker-that-has-just-joined-gets-no-72-hours.py`.
- **Cost.** The hours count from that edit, which may be as early as the ticket.

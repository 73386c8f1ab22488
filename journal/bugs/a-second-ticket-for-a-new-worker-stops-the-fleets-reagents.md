# A second ticket for a new worker stopped the fleet's reagents

- **Found by.** A model that reviewed the fixes to fleets. No release had it.
- **How it showed.** The first ticket had been withdrawn. Under the second, the coordinator waited for a worker that had never run.
- **Cause.** A worker is new only for the ticket that its identity was made for.
- **Fix.** If the fleet refuses the ticket, the command removes the worker that it has just made.
- **Tests.** `fleet/a-second-ticket-for-a-new-worker-stops-the-fleets-reagents.py`.
- **Cost.** None.

# A worker that rejoined with its old ticket was not awaited

- **Found by.** A model that tested fleets.
- **How it showed.** It left, ran a key alone, and was enrolled again with the same ticket. The key then ran on another worker.
- **Cause.** A repeated use of a ticket adds nothing to the log, so the first stay's upload still counted.
- **Fix.** `worker.toml.applied` lists the tickets of earlier stays, and the command refuses those. A new ticket for a worker that is still
  listed now gets the true reason for its refusal.
- **Tests.** `fleet/a-worker-that-rejoins-with-its-ticket-is-not-awaited.py`.
- **Cost.** The way back is `fleet remove` and a new name. A line that is put back by hand, or a folder that was restored from before the
  leaving, is still not awaited until that worker runs.

# A restored worker joined as one that had never run

- **Found by.** A model that tested fleets.
- **How it showed.** A backup from before the first start was enrolled. The coordinator did not wait for its keys, and one ran again.
- **Cause.** A folder with no journal was taken for a worker with no past.
- **Fix.** A worker is new only if its identity was made for this very ticket. The command then writes the `fleet` line and the file
  `first-ticket` before it uses the ticket, so a repeat still counts as new, and the folder cannot run alone between tries.
- **Tests.** `fleet/a-restored-worker-joins-as-one-that-never-ran.py`.
- **Cost.** A worker that was made with `--owner` and never started is awaited until its first start.

# Four costs grow with the number of jobs

Each figure is CPU time from one run on a busy machine, in a build with assertions.

| What | Cause | Fix |
|---|---|---|
| Repeating a keyed sheet from a new home took the client 3.7 s for 10,000 rows, and 86 s for 100,000. | At 40,000 rows, some 40% went to rolls of the outbox, which pass over every job in memory. | **Open.** Having the next roll wait for 64 bytes for each job gave 2.9 s and 66 s, the same ratio, so it was dropped. |
| That took the worker 10 s and 75 s. | It cached one decoded entry, and each answer needs three. | It caches three. That takes 1.1 s and 9.0 s. |
| `worker allow` was reported to take 0.4 s at 100,000 keyed jobs. | Any grant had every deposit's key looked up again. | Only that user's are. It takes 0.011 s. |
| One open upload was reported to triple a job's cost with 48,000 queued. | Each start and end passed over the queue to find the jobs with uploads. | The scheduler keeps a set of those. This was not measured. |

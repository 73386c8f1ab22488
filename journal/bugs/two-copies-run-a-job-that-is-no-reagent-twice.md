# Two copies run a job that is no reagent twice

**Open.** It is now so only for jobs without a key. Found by the developers.
`testing/regressions/limits/two-copies-run-a-job-that-is-no-reagent-twice.py` shows it.

**How it shows.** A worker is cut off, and its copy runs a job. Both nodes that know of that lose their disks. The original returns, and
runs the job again.

**Cause.** The original cannot tell this from [a rebuilt relay](../rebuilt-relay.md), after which only reagents paused.

**What is mended.** Any gap now holds every job with a key. Two stories had demanded that those go on after a lost or restored majority.
That is unsafe, since a key leads to one job whatever its task, so they now demand the wait.
`testing/regressions/core/two-copies-run-a-keyed-job-twice.py` shows it on real processes.

**Cost.** After a relay is rebuilt, keyed jobs of every task wait for their worker's owner.

**What is left.** Holding only the queue would miss a request that the copy accepted, and that its client then repeats. Holding every job
would stop all work on every worker after a rebuild, for jobs that can be run again.

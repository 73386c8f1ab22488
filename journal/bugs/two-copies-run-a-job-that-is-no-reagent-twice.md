# Two copies ran a job that is no reagent twice

- **Found by.** A model that tested the real programs.
- **How it showed.** A worker was cut off, and its copy ran a job. Both nodes that knew of that lost their disks. The original returned, and ran the job again.
- **Cause.** The original cannot tell this from [a rebuilt relay](../rebuilt-relay.md). At first only reagents waited then, and in 0.5.0 every job with a key.
- **Fix.** The gap renames the epoch, and holds every request with an older name, also one whose start is already recorded. Holding only the queue would miss a request
  that the copy accepted, and that its client then repeats. [The options](../going-on-after-a-gap.md) have their own page.
- **Cost.** After a relay is rebuilt, each worker's queue waits for its owner, or for `fleet resume --after-gap`. So does a request that is made in the moment before the worker notices.
- **Tests.** `testing/regressions/core/two-copies-run-a-job-that-is-no-reagent-twice.py` and `two-copies-run-a-keyed-job-twice.py`, and the mutants in `testing/sim/mutants/gaps.toml`.

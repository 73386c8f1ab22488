# `worker kept` calls a pool's collected results uncollected

**Found by** a model, testing the operator's tools.

**How it showed.** A member listed every large result of its pool as `uncollected`, although their users had saved them.

**Cause.** A child's claim stays open until the pool drops the job, and the pool's word of a delivery was not recorded.

**Fix.** That word is a new kind of claim, which keeps the result as an open one does, and is not listed. A member that misses the word still lists the result.

**Cost.** One small record for each delivered large result.

**Test.** `operator/worker-kept-calls-a-pools-collected-results-uncollected`.

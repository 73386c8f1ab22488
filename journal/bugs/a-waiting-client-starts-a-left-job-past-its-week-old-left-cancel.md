# A waiting client gets a left job past its expired left cancel

**Found by** a model that tested the core and its clocks.

**How it showed.** A reagent and a cancel by its key were both left. The worker returned on day 8 while `wait` ran, and ran the reagent.

**Cause.** Only the path of left requests looked at deferred cancels. The client's own copy took the other.

**Fix.** `admit` looks at them for every request. A left cancel's first answer also stops a job that got in just ahead of it, and has not started. A live copy of that cancel is not refused until what was left has been read.

**Cost.** A new request for that key is cancelled too, if it arrives before the worker has answered the old cancel.

**Test.** `testing/regressions/core/a-waiting-client-starts-a-left-job-past-its-week-old-left-cancel.py`. The simulator has a story for the mutant `a-live-request-overtakes-a-left-cancel`.

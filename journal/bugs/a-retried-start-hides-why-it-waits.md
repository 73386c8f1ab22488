# A job hides why it waits while its start is tried again

**Found by** our CI, where a test failed once.

**How it showed.** `wait --json` gave `waiting: null` for a job whose program was still busy.

**Cause.** The reason ended with the backoff, and came back only once the next try had failed. Our first fix mended only the answer to a
question. Each failed try still sent watchers a bare progress, at which a client forgets the reason.

**Fix.** A job keeps the reason of its last try until its program begins. No decision uses it. One function makes every progress, with its reason.

**Cost.** Eight bytes for each unfinished job.

**Test.** The story `a_watcher_is_told_why_a_start_is_delayed`. `a_job_whose_program_is_busy_is_not_called_running` meets both gaps only by chance.

# A job hides why it waits while its start is tried again

**Found by** our CI, where a test failed once.

**How it showed.** `wait --json` gave `waiting: null` for a job whose program was still busy.

**Cause.** The reason ended with the backoff, and came back only once the next try had failed.

**Fix.** A job keeps the reason of its last try until its program begins. No decision uses it.

**Cost.** Eight bytes for each unfinished job.

**Test.** `a_job_whose_program_is_busy_is_not_called_running`, which now also asks across two more tries. It meets the gap only by chance.

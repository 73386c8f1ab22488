# The executor read a path after `submit` had returned

**Found by** a model that [reviewed functions](../review-of-functions-and-sweeps.md). No release had this.

**How it showed.** A loop that rewrote one file for 20 calls got values for the last contents, or errors for a missing file.

**Cause.** The executor's thread saves requests in batches, and only the save reads the inputs.

**Fix.** `submit` saves a call itself if any value is a path object, or names something that exists on this machine. It does so in the caller's
thread, since a future's callback runs in the executor's and would wait for itself.

**What was weighed.** A temporary copy would keep the batches, but would copy a shared reference for each of 2,000 waiting calls. Comparing a file's
times before and after the save misses a rewrite within one tick of the clock, and could only turn a wrong value into an error.

**Cost.** Such calls from one thread share no save. A `map` of 500 small files ran at 34 to 37 calls a second, against 127 to 205 before, in three alternating runs
on a machine with five times as much work as cores. The same contents as bytes ran at 138 to 157, against 134 to 182. With the worker or the relay off, `submit` took under 50 ms.

**Tests.** `test_a_path_may_change_once_it_is_submitted` and `test_a_callback_can_submit_a_path`, in `python/tests/test_functions.py`.

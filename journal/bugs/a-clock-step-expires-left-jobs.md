# After a step of a worker's clock, left jobs expired at once

**Found by** a model that tested the core.

**How it showed.** A worker's clock was a year ahead for 2 s. A job that was later left for 7 days was refused as expired.

**Cause.** Worker time never goes back, so it stayed a year ahead of every card that a home had saved.

**Fix.** The worker journals a jump of over a minute that most mirrors never showed and that its own clock took back. A
request whose deadline lies before the end of that span does not count it. Its receipt is dated likewise, so it still
precedes the deadline. The floor, which keeps a request from running twice, is untouched.

A model that reviewed this fix found that a worker which *boots* a year ahead still refused what was left for it. So a request
now waits while only such a jump has passed its deadline, and most mirrors' clocks have not, for up to 30 s.

A left request waits until the mirrors' clocks reach its deadline, so the clock may be put right later
(`left-job-expires-under-a-clock-that-stays-ahead.py`). Letting every request wait so long was tried: a clock that stays wrong then
leaves them unanswered for their whole lifetime, and 10 of 735 seeds stalled.

**Options that lost.** Holding a jump back for some minutes stalls each worker whose clock is put right, and mends only
short faults. The mirrors' word alone would let a host revive expired requests.

**Limits.** Only the last such jump is kept, and only if the clock came back before the worker's next restart. If a host hides time that has passed, and the worker's clock
then goes back by as much, requests are accepted that much too late.

**Tests.** `a_jump_of_the_clock_expires_a_request_unless_no_mirror_saw_it_and_it_is_taken_back`, `a_request_waits_while…`, and
in `testing/regressions/core/`, `after-a-clock-step-left-jobs-and-cancels-expire.py` and
`left-job-expires-while-a-workers-clock-is-ahead.py`.

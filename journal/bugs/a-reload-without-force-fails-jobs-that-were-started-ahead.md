# A reload without `--force` failed jobs that were started ahead

**Found by** a model that tested the known bugs.

**How it showed.** A task was renamed while 56 of its jobs had their starts committed ahead. The reload asked for no
`--force`, and all 56 failed.

**Cause.** The check counted only jobs with no recorded start, but a reload takes back every start that no shim has
claimed.

**Fix.** It counts every job whose program has not begun.

**Cost.** None.

**Tests.** `a_start_that_a_reload_may_take_back_counts_as_a_misfit`, and
`testing/regressions/known/a-reload-without-force-fails-jobs-that-were-started-ahead.py`.

# A stop soon after `rotate-key` left results that needed their worker

**Found by** a model that reviewed the fixes to the mirrors and to stopping. No release had it.

**How it showed.** A user with 600 results of 90 KB changed her key, and the worker, 40 ms away, was stopped 5 s later. Eight of
20 results could not be collected while it was off.

**Cause.** A new key withdraws all of a user's deposits. [Pacing](deposits-stalled-the-journal-after-a-compaction.md) then let only two
be made again for each round trip.

**Fix.** Only the deposits of carried jobs are paced, since compaction withdraws no faster than it carries.

**Cost.** If a member that lacks the results stands in during a change of key, later commits wait while it is sent them.

**Test.** `testing/regressions/core/stop-after-rotate-key-strands-results.py`.

# Cancels with far deadlines grow the journal without bound

**Found by** a model that tested the real programs.

**How it showed.** A user's own client sent 5,000 cancels, each with a deadline 100 years ahead. After 18 days the journal still had 254 to 258 kB, against
13 to 17 kB. `sealrun` itself limits `--ttl` to 7 days, so it takes another client or a wrong clock.

**Cause.** Compaction keeps a dropped cancel's ID until its deadline, so that its request can never run.

**Fix.** Each user may have 512 cancels, of requests that the worker never had, with deadlines over 14 days ahead. Further ones get "not now", as their requests do. The count ends once the
latest of their deadlines is within 14 days.

**Cost.** A request whose cancel was put off can run once its deadline is near, unless the cancel is repeated then. Its user was never told that it is cancelled.
A cancel by key that is put off still stops the job that has its key, since its user may have been told that it is left.

**Tests.** `a_user_has_a_quota_of_cancels_with_far_deadlines`, and [a script](../../testing/regressions/core/cancels-with-far-deadlines-stay-in-the-journal.py).

# Queued reagents' inputs leave no room for a result

**Found by** the model that fixed [this for other jobs](queued-inputs-leave-no-room-for-a-result.md), and reproduced on
real processes by another.

**How it shows.** A finished run waited for room on the mirrors, which the inputs of five queued jobs held. They waited
for it.

**Cause.** A job with `require_key` does not start while the mirrors are full, and only its end frees its inputs.

**Fix.** The result and the accepted inputs together exceed the quota, so something must give. Dropping the inputs leaves confirmed data on
one disk, and starting the next reagent spends it with no room for its result. So the quota gives: a result may pass `--result-quota` by what
accepted inputs hold. Only the worker can tell inputs from results, so the mirror takes its word, up to twice the quota. Uploads never overdraw.

That alone would have ended one job. The next would have waited for room that the same inputs hold, so a start counts the overdraft too,
as far as the mirrors say that their disks allow.

**Limits.** A full disk and an institute's `--storage` still make a result wait. Mirrors that copy to each other unasked do not overdraw.

**Test.** `testing/regressions/promises/queued-reagents-inputs-leave-no-room-for-a-result.py`.

# Queued reagents' inputs leave no room for a result

**Found by** the model that fixed [this for other jobs](queued-inputs-leave-no-room-for-a-result.md), and reproduced on
real processes by another.

**How it shows.** A finished run waited for room on the mirrors, which the inputs of five queued jobs held. They waited
for it.

**Cause.** A job with `require_key` does not start while the mirrors are full, and only its end frees its inputs.

**Open, and shown to have no fix.** The result and the accepted inputs together exceed the quota, so something that was promised must give. Dropping
the inputs from the mirrors leaves confirmed data on one disk. Starting the next reagent spends it with no room for its
result. Passing the quota breaks the host's limit. Waiting loses nothing, and `status` says why. A `reserve` on the task
prevents it, since uploads then leave that much.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `promises/queued-reagents-inputs-leave-no-room-for-a-result.py`

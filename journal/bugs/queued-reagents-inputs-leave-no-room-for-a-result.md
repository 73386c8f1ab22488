# Queued reagents' inputs leave no room for a result

**Found by** the model that fixed [this for other jobs](queued-inputs-leave-no-room-for-a-result.md), and reproduced on
real processes by another.

**How it shows.** A finished run waited for room on the mirrors, which the inputs of five queued jobs held. They waited
for it.

**Cause.** A job with `require_key` does not start while the mirrors are full, and only its end frees its inputs.

**Open.** The mirrors could drop inputs that the worker has already fetched.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `promises/queued-reagents-inputs-leave-no-room-for-a-result.py`

# A left job that has finished blocks `rotate-key`

**Found by** a model that reviewed the fixes to the client.

**How it showed.** A mirror still kept a left job that had run, since it had been down, or the worker had stopped at
once. While the worker was off, `rotate-key` was refused.

**Cause.** A mirror said only whether it keeps any item of the user, and cannot read which jobs that holds.

**Fix.** The mirror names its items, and the home saves the IDs of those that it makes. It discounts them, since it has
already checked that none of its own requests or cancels is pending. Going by a majority would have mended only the first
case, and would lose a left job once one of its two copies is gone.

**Cost.** One more record in the home for each item.

**Limit.** An item from another machine still holds up a rotation until the worker has read it, since this home cannot tell
which jobs it holds.

**Test.** `testing/regressions/client/finished-left-job-blocks-rotate-key.py`.

# A worker that was far behind ignored revocations and cancels

**Found by** a model that tested access.

**How it showed.** A worker that had missed 150 entries returned while the coordinator was off. It started a revoked person's
jobs, and a cancelled one.

**Cause.** It could take none of the bulletin's entries, and skipped each left edit whose author had seen more of the log.

**Fix.** It asks the other workers for the gap. Meanwhile it obeys the bulletin's revocations and orders, ordered or left, and
holds the jobs of everybody whom the bulletin lists as ended.

**Test.** `testing/regressions/access/a-worker-that-is-far-behind-ignores-revocations-and-cancels.py`, and the story
`a_worker_that_is_far_behind_obeys_what_it_can_and_fetches_the_rest_from_any_worker`.

**Cost.** If no worker has the gap, a narrowed grant, or an order that is older than the bulletin's entries, still takes until the
coordinator returns or the 72 hours end. A person who is only listed can read from the worker until then.

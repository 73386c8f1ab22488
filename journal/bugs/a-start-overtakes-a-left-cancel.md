# A job started although its cancel had been left

**Found by** a model that tested left jobs.

**How it showed.** The worker's serving link dropped, a cancel was left, and a slot then came free. The reagent started,
and was killed a round trip later.

**Cause.** The worker went by the mirrors' last replies, which can be 10 s old, and did not look at those that committed
the start.

**Fix.** A launch waits until the worker has read what a majority held when they got the start's entry. A mirror that
lacks that entry does not count.

**Cost.** None, unless an item waits.

**Tests.** The story `a_start_does_not_overtake_a_cancel_that_was_just_left`, and
`testing/regressions/connectors/start-overtakes-a-left-cancel.py`.

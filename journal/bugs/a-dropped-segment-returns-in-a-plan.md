# A plan brought back a segment that had just been dropped

A plan is made on another thread, from the segments that were known when it began. If one of them was found lost meanwhile, the worker
ordered its deletion. The plan still named it, so it was sealed again under the same ID, and the late deletion could hit a copy that the outcome
relied on.

No segment is now dropped while a plan is being made. One that is lost is replaced by the next plan, with a new ID.

The simulator found it in about one seed in 2,000, as "has an outcome whose result was deleted". The test
`a_segment_that_is_lost_during_a_plan_does_not_return` has the exact order.

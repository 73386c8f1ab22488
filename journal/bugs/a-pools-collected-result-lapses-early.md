# A pool's collected result lapsed early

A large result stays on the member that made it. The pool released it as soon as its user had collected it, and the member then counted
retention from its own outcome. So if the pool had been off for five days in between, the result went days before the pool's seven were over.

The pool now releases a large result only when it drops the job. A collection sends the new order `Delivered`, which marks the member's
blobs as delivered and ends no claim. The cost is that a member keeps such a result for up to one more retention period, and counts it as
uncollected until the release.

The story `a_collected_result_is_kept_for_a_week_from_the_pools_outcome` checks that the result stays, and that it goes in the end.

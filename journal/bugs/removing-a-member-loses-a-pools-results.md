# Removing a member loses a pool's results

**How it shows.** After `fleet remove` of a running member, or `fleet disallow` on it, the pool's large results from that member cannot be
fetched, and steps that need them wait for ever.

**Cause.** Such a result lies on the member's mirrors, which serve only those who have a grant on the member.

**Fix.** A child's blobs have a second audience, for their user in that pool. The member keeps a user in it for as long as the roster lets them
use the pool. It opens none of the member's own results.

**Tests.** `pool/results-outlast-a-members-grants`.

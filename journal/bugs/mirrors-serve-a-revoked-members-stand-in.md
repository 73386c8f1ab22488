# The mirrors served a revoked member's stand-in

**Found by** a model that reviewed the fixes of access.

**How it showed.** A workstation had given Ada's name to a laptop that never used her new invitation. It fetched a result after
`fleet revoke ada`, with the worker off.

**Cause.** An unused invitation has no first key for the policy to give.

**Fix.** The policy gives that of her first entry.

**Test.** `testing/regressions/access/mirrors-serve-a-revoked-members-stand-in.py`.

**Cost.** After a recovery of the coordinator, such a laptop collects only while the worker runs, until it has joined.

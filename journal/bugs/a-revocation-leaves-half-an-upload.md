# A revocation left half an upload

Revoking a user erased only the inputs that their finished jobs named. The pieces of an upload that was under way, or had broken off,
stayed sealed on the worker and its mirrors for 7 days.

The cache now remembers the grant of the last request that named each blob. It does so only in memory, so pieces that a worker finds
at its start still wait for their 7 days. `testing/regressions/inputs/jobs-share-a-reference.py` has the case.

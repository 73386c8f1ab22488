# Lookalikes stalled a sheet of reagents

**Found by** a model that reviewed the fixes to the client.

**How it showed.** With keys like `2027-01-08-P3-17`, in a home that knew two workers, `batch --wait 5s` of 10,000 rows took
43 s and locked other commands out. In a fleet, 3,000 such rows kept a colleague's receipt back for 10 to 21 s.

**Cause.** Such a key has some 200 [lookalikes](../lookalike-keys.md). The home made, hashed and looked up each, three
times a row, under its lock. The worker parsed the numbers of each several times, and took six hashes of it.

**Fix.** A home has its keys in the clear, so it files each job under its key's *stem*, which has no zeros, and makes
lookalikes only to judge another worker's job with the same stem. Its indexes are a cache, and are made again once. A
worker has only hashes of what releases spent, so it still tries each lookalike, but with one hash and no parsing.

**Tests.** `sheet-of-reagents-locks-the-home-and-overruns-wait.py` and `sheet-of-reagents-stalls-a-fleets-worker-for-others.py`,
in `testing/regressions/client/`.

# Removing a pool strands its results

**How it showed.** After `fleet remove cpu`, which gave no warning, nobody could fetch a job that had finished there.

**Cause.** A removal ends the grants that the fleet gave. A worker's owner can give others, but a pool has no such owner.

**Fix.** The command refuses a pool without `--give-up`.

**Test.** `pool/a-removed-pool-strands-its-results`.

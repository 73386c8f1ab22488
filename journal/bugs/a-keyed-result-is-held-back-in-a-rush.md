# A keyed job's large result was held back in a rush

**Found by** a model that read the journal for known bugs. Another showed it on the real programs.

**How it showed.** A reagent's 1 MB result waited for a turn at a busy relay. The worker's disk was lost 15 s later, and
the result with it.

**Cause.** Small keyed results were exempt from waiting, but blobs were not.

**Fix.** A keyed job's blob is never held.

**Cost.** In a rush, keyed blobs compete with requests for the relay.

**Tests.** The story `a_keyed_jobs_large_result_is_not_held`, and
`testing/regressions/promises/a-keyed-result-is-held-back-in-a-rush.py`.

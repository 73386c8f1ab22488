# A keyed job was not found by its repeat once its source had expired

**Found by** a model that tested the Python package and pipelines.

**How it showed.** On a second machine, 16 days later, the same command gave `bad_source`, and advised submitting the
source again.

**Cause.** The client wanted the source's request from its worker before it signed anything.

**Fix.** If the job's own key is spent, the source's whole ID is taken on trust, since the worker can then only answer
with the first job or a conflict. Trusting it always would let a mistyped ID spend a key.

**Cost.** None.

**Tests.** `testing/regressions/connectors/late-repeat-of-a-chained-job.py`.

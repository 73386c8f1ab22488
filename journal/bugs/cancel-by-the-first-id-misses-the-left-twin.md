# A cancel of an expired request missed its twin

**Found by** a model that tested the clients.

**How it showed.** A request expired, and was left again. A cancel by the first ID did nothing, and the second ran.

**Cause.** Only an open request had twins.

**Fix.** One that was turned away has them too, and the cancel gives the twin's answer.

**Test.** `testing/regressions/client/cancel-by-the-first-id-misses-the-left-twin.py`.

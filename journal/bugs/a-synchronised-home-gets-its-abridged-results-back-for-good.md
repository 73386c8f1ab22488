# A synchronised home got its abridged results back for good

**Found by** a model that reviewed the fixes of the client.

**How it showed.** A shared folder brought back earlier names of abridged segments, with whole results, and they stayed.

**Cause.** An abridged segment does not begin with its earlier bytes, so those passed for a clone's.

**Fix.** Such a file goes if the abridged segment has all its vital records.

**Cost.** None.

**Tests.** `testing/regressions/client/a-synchronised-home-gets-its-abridged-results-back-for-good.py`.

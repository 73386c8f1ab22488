# A reclaimed worker kept its institute's place

**Found by** the developers, and reproduced on real processes by a model.

**How it showed.** A worker whose data had been reclaimed still counted against `--workers`, so its successor never started.

**Cause.** A mirror must not forget a ballot, and so never freed a place.

**Fix.** The ballot stays, but a confirmed `reclaim` frees the place. So does a node's start, for a worker of which it
has only a ballot. Nothing that a worker can do frees one, so ballots stay bounded.

**Test.** `testing/regressions/relay/reclaimed-worker-keeps-its-place.py`.

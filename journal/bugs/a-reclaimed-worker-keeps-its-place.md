# A reclaimed worker kept its institute's place

**Found by** the developers, and reproduced on real processes by a model.

**How it showed.** A worker whose data had been reclaimed still counted against `--workers`, so its successor never started.

**Cause.** A mirror must not forget a ballot, and so never freed a place.

**Fix.** The ballot stays, but a confirmed `reclaim` frees the place.
Nothing that a worker can do frees one, so ballots stay bounded.

**Not covered.** The node must be running. Freeing, at a node's start, the place of each worker that has only a ballot was
tried, and let anybody with a token add ballots without end.

**Test.** `testing/regressions/relay/reclaimed-worker-keeps-its-place.py`.

# A node that once reclaimed a worker never takes it again

**Found by** a model that tested hosting.

**How it showed.** A drain never ended, although the spare node had room and the worker had run since the reclaim.

**Cause.** A mirror refused every fill of a log that its host had reclaimed.

**Fix.** A newcomer takes a log that ends in a later term than the one that was reclaimed.

**Test.** `testing/regressions/hosting/a-node-that-once-reclaimed-a-worker-never-takes-it-again.py`.

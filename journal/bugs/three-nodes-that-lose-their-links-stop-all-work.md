# Three nodes that lose their links stop all work

**Found by** a model that tested hosting.

**How it showed.** Every job stayed pending, although all parties could dial all three nodes.

**Cause.** A node that was alone against two never told its parties to dial the others as well.

**Fix.** Any node that has long missed two others does so.

**Test.** `testing/regressions/hosting/three-nodes-that-lose-their-links-stop-all-work.py`.

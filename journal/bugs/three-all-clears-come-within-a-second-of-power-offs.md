# Three all-clears come within a second of power-offs

**Found by** a model that tested the known bugs.

**How it showed.** A script asked `/healthz/disks` before it powered off each node, got three all-clears at once, and took all three disks.

**Cause.** A node answered from counts of up to 5 s ago, and a machine without power closes no connection.

**Fix.** Before it gives the all-clear, a node polls every other mirror, and needs their answers within 2.5 s. The metric is still the last
count.

**Test.** `testing/regressions/known/three-all-clears-come-within-a-second-of-power-offs.py`.

**Cost.** An all-clear takes a round trip between the nodes, and up to 0.1 s more.

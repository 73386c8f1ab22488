# A result was lost with its worker's disk and both holders'

**Found by** the developers, and reproduced on real processes by a model.

**How it showed.** A job succeeded with three mirrors up. Later the worker and the two mirrors that held the result lost
their disks. The third rebuilt the worker, and had no result.

**Cause.** A result was stored on [two of the three mirrors](../blob-holders.md), and only a running worker made a lost copy again.

**Fix.** [Mirrors copy to each other](../mirrors-copy-to-each-other.md). A large keyed result that nobody collects goes to the third member too, and any
result goes there once a holder is lost.

**The limit that remains.** A job must be able to end while one node is down, so a result is confirmed on three disks. It is lost if all three
go before another copy is made.

**Tests.** `testing/regressions/core/result-lost-with-the-worker-and-both-holders.py`, and the stories in `repairs.rs` of the simulator.

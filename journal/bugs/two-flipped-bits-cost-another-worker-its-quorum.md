# Two flipped bits cost another worker its quorum

**Open.** Found by a model that read the code. `testing/regressions/limits/two-flipped-bits-cost-another-worker-its-quorum.py` shows it.

**How it shows.** One bit of one worker's small results rots on each of two nodes, and both find it before either has been filled again.
Every worker that has both as members then has a lost quorum, and its reagents wait for its owner.

**Cause.** A mirror sets its whole store aside for any bad record, and takes a new address.

**A fix, worked out but not built.** Most of a store's bytes are results, and each has a checksum of its own. A bad one could count as
withheld. A recovery already asks every member before it gives a result up, and a survey would fetch it again. It needs these too:

- A bad result after the mark must still count as a torn write.
- A record that is stored again must widen the log's range of withheld results.
- A stop must hear each member's state after that member's reading. Today a member that finds damage never finishes one.

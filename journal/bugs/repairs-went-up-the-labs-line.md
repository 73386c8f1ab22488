# Repairs went up the lab's line

**Found by** a model that did a host's chores, and one that killed nodes during transfers.

**How it showed.** The labs sent, and were billed for, every result on a disk that the host replaced. An upload whose holder died stood for a minute,
and then began again.

**Cause.** Only a worker could write to a mirror.

**Fix.** The worker has the new holder [fetch from another mirror](../mirrors-copy-to-each-other.md).

**Tests.** `repair-goes-up-the-labs-line.py` and `upload-starts-again-when-a-holder-dies.py`, in `testing/regressions/results/`.

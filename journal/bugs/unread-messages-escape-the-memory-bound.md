# Unread messages escape a node's memory bound

**Found by** the model that bounded [half-sent messages](admitted-parties-can-exhaust-a-node.md), when it looked at the other direction.
Release 0.4.0 has it.

**How it shows.** With `--memory 8MiB`, 600 admitted connections that read nothing took a node from 38 to 186 MiB.

**Cause.** A batch leaves the bounded queues for its connection's write buffer, and stays there until the party reads.

**Fix.** Those batches may take as much as `--memory`. Beyond that, the node closes the connection whose batch has waited longest.
With the default of 1 GiB that takes over 2,700 connections with a full batch each. In a larger flood of downloads, the slowest dial again.

**Test.** `testing/regressions/relay/unread-messages-escape-the-memory-bound.py`.

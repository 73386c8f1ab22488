# Unread messages escape a node's memory bound (open)

**Found by** the model that bounded [half-sent messages](admitted-parties-can-exhaust-a-node.md), when it looked at the other direction.

**How it shows.** With `--memory 8MiB`, 600 admitted connections that read nothing took a node from 38 to 186 MiB.

**Cause.** A batch leaves the bounded queues for its connection's write buffer, and stays there until the party reads.

**Open.** No fix was built. A half-written message cannot be dropped, so the node must close such connections or stop
writing to others. In a flood, thousands of honest downloads have full buffers too, and either rule would hit them.

**Test.** `testing/regressions/relay/unread-messages-escape-the-memory-bound.py`, which is expected to fail.

# With `--wait`, a download that was checking its files failed as `stalled`

**Found by** a model that tested the clients.

**How it showed.** If reading back what was already in `--out` took longer than `--wait` and 4 s, `fetch` blamed the
worker and its mirrors. Every repeat began again, and failed alike.

**Cause.** Only pieces from the network counted as movement.

**Fix.** A download says when only the local disk is at work, in reading back or in syncing, and that counts as moving.

**Cost.** A disk that hangs holds the command past `--wait`, until it is interrupted.

**Tests.** `testing/regressions/client/wait-calls-a-resuming-download-stalled.py`.

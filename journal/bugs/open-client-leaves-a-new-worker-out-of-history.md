# An open client left a new worker out of its history

**Found by** a model that tested the connectors.

**How it showed.** `history(open=True)` gave no jobs and no silent worker, while a reagent ran on a worker that was
added in a terminal.

**Cause.** It took the workers' names from memory, and an idle client never read the outbox.

**Fix.** Each Python call begins with a look at the outbox, and a client that waits looks once a second.

**Cost.** One look for each call, and one a second during waits.

**Tests.** `testing/regressions/connectors/open-client-leaves-a-new-worker-out-of-history.py`.

# An open client missed an outcome that its home had

**Found by** a model that tested the connectors.

**How it showed.** With no relay, it called a finished job `accepted`, and could not fetch its result.

**Cause.** A call by ID skipped the outbox if the job was in memory.

**Fix.** Each Python call begins with a look at the outbox, and a client that waits looks once a second.

**Cost.** One look for each call, and one a second during waits.

**Tests.** `testing/regressions/connectors/open-client-misses-an-outcome-that-its-home-has.py`.

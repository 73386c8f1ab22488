# A sheet ran again where only its jobs had arrived

**Found by** a model that tested the client.

**How it showed.** rsync was cut off between the outbox and the sheets' records. The laptop listed 96 jobs, and ran all
96 rows again.

**Cause.** Runs were worked out from the outbox only for the requests of earlier releases.

**Fix.** That is done whenever any other writer's segments have changed.

**Cost.** The first sheet with rows without keys after a boot or a synchronisation reads the whole outbox.

**Tests.** `testing/regressions/client/sheet-runs-again-where-only-its-jobs-have-arrived.py`.

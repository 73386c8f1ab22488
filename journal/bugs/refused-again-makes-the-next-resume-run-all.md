# A refused `batch --again` made the next resume run every row

**Found by** a model that tested the client.

**How it showed.** `--again --ttl 14d` said "no job was sent". The plain command then ran every row a second time.

**Cause.** The new series was saved before the jobs were planned.

**Fix.** With `--again`, the jobs are rehearsed first. If they fail after that, as when an input vanishes in between,
the command says that a new run has begun.

**Cost.** A second planning of the rows with `--again`.

**Tests.** `testing/regressions/client/refused-again-makes-the-next-resume-run-all.py`.

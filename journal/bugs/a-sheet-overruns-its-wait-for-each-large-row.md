# `batch --out --wait` overran by 4 s for each large row

**Found by** a model that tested the client.

**How it showed.** With the relay away, 8 large rows made `--wait 1s` take 32 s.

**Cause.** Large rows are saved one at a time, and each was given its own time to connect.

**Fix.** Once a download has stalled past the limit, no other of that worker begins unless one has moved since.

**Cost.** A later row of that worker fails as `stalled` even if a mirror could have sent it.

**Tests.** `testing/regressions/client/batch-overruns-wait-for-each-large-row.py`.

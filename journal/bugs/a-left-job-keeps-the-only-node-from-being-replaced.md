# A left job keeps the only node from being replaced

**Found by** a model that tested hosting.

**How it showed.** The drain of a relay's one node failed, although its successor had everything.

**Cause.** A former member keeps its copy for a set of under three, and a draining node counted every left item that it had.

**Fix.** Left items hold up a drain only until a survey has found them on a quorum.

**Test.** `testing/regressions/hosting/a-left-job-keeps-the-only-node-from-being-replaced.py`.

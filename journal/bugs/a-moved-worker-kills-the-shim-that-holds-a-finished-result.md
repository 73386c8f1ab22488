# A moved worker killed the shim that held a finished result

**Found by** a model that reviewed the runner's fixes.

**How it showed.** After a SIGTERM and a move off a full disk, a reagent's printed result was gone. No release had this.

**Cause.** Any SIGTERM to a shim passed for `stop --kill`.

**Fix.** Its task must also have died of SIGKILL.

**Cost.** A job that ended by itself waits for room on the old disk, even after `stop --kill`.

**Test.** `testing/regressions/runner/a-moved-worker-kills-the-shim-that-holds-a-finished-result.py`.

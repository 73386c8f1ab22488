# A look after a detached `run --out` let the repeat run again

**Found by** a model that tested the clients.

**How it showed.** A keyless `run --out` was cut short. After `status` or `logs`, the same command ran a second job.

**Cause.** The result was marked as wanted in a folder only when the outcome reached the command, and `logs` counted as
seeing the end.

**Fix.** It is marked when the wait begins, and `logs` marks nothing.

**Test.** `testing/regressions/client/look-after-a-detached-run-out-runs-again.py`.

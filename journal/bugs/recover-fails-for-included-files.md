# `worker recover` reported failure for a worker that includes a file

**Found by** a model that tested the operator's tools.

**How it showed.** It exited with 1 and printed no address, although the worker was rebuilt.

**Cause.** Its last step read the included files.

**Fix.** It only names those that are missing, and saves the journal's copies in `included`.

**Cost.** None.

**Tests.** `testing/regressions/operator/recover-fails-for-a-worker-with-included-files.py`.

# A worker that was renamed while it ran kept output where nothing looked

- **Found by.** A model that tested the operator's tools.
- **How it showed.** Undelivered output went to a new folder under the old name. `kept` was empty, and `retire` exited
  with 0. A large result waited for "a fault to pass".
- **Cause.** Setting output aside made all missing parents.
- **Fix.** It never makes the worker's folder, and uses the run folder while that is missing. A large result says that
  the worker needs a restart.
- **Cost.** None.
- **Tests.** `testing/regressions/operator/a-worker-renamed-while-it-runs-keeps-output-where-nothing-looks.py`.

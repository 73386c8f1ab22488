# A worker whose program was replaced died when it restarted itself

**Found by** a model that reviewed the runner's fixes.

**How it showed.** After an upgrade and a deletion of the run folder, the worker exited.

**Cause.** It executed a path that Linux had marked as deleted.

**Fix.** It then executes `/proc/self/exe`.

**Cost.** That process is named `exe`.

**Test.** `testing/regressions/runner/a-worker-whose-program-was-replaced-dies-when-it-restarts-itself.py`.

# A kill of the worker turned a run over its limit into `interrupted`

- **Found by.** A model that tested the runner.
- **How it showed.** The worker was killed while it synced output that it had set aside. The job was `interrupted`, not
  `failed`, and paused its instrument.
- **Cause.** Only the shim could vouch for the folder, which had moved.
- **Fix.** A hash of the small result is committed with the exit before the folder moves. A start compares it with what
  it finds.
- **Cost.** One more commit for such a job. A job that is cancelled while its output cannot be stored still ends
  `interrupted` after such a kill, with its output kept.
- **Tests.** `testing/regressions/runner/a-kill-of-the-worker-turns-a-run-over-its-limit-into-interrupted.py`.

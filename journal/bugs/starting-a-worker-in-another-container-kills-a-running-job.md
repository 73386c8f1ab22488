# Starting a worker in another container killed a running job

- **Found by.** A model that tested the runner.
- **How it showed.** Two containers shared their process numbers, and mounted different workers at one path. The second
  start killed the first one's run.
- **Cause.** The mark on a worker's processes hashed only the path and the PID namespace.
- **Fix.** It hashes the worker's address too. An earlier release's mark still counts, unless a shim with it holds a
  slot in another folder.
- **Cost.** None.
- **Tests.** `testing/regressions/runner/starting-a-worker-in-another-container-kills-a-running-job.py`.

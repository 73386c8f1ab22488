# A limit on a file's size killed the worker at every start, or kept a job running for good

- **Found by.** A model that tested faults of real installations.
- **How it showed.** Under `LimitFSIZE=`, a result of several small files killed the worker with SIGXFSZ each time it
  was packed. A log over the limit was retried for ever.
- **Cause.** The limit was meant for tasks, but a whole result is one file of the worker's, and so is a log.
- **Fix.** The worker raises its soft limit, and tasks get the old one. Under a hard limit that a result could pass, it
  refuses to start and says what to set. A client still dies of SIGXFSZ.
- **Cost.** A worker that ran under a hard limit below 25 GiB no longer starts.
- **Tests.** `a_soft_limit_on_a_files_size_binds_only_tasks` in `crates/runner/tests/processes`,
  `testing/regressions/field/file-size-limit-kills-the-worker-at-every-start.py`,
  `testing/regressions/field/log-over-the-file-size-limit-never-ends.py`.

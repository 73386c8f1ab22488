# `linger` stops a writer that pauses in a thread or an event loop

**In 0.5.0.** [The verdict](../verdicts-by-rule.md) fails a job if anything but its `daemons` had to be stopped. The rest of this page is how it stood in 0.4.0.

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** A left-over Python writer slept in a second thread, or in `asyncio`, before it saved. `linger`
  stopped it, and the job succeeded with no file and a note that named the process.
- **Cause.** Only a process's first thread was asked whether it sleeps, and an event loop sleeps in `epoll_wait`.
- **Fix.** The other threads are asked too, if the first waits on a lock, as it does to join them.
- **Cost.** Such a daemon, with a thread that polls by `sleep`, fails its job even with `linger`, as a polling loop does.
- **Second fix.** An event loop and a wait for input make the calls that a daemon makes, so the shim no longer guesses.
  Stopping an idle process fails the job unless the task lists `outputs`, which shows a missing file. A bare `sleep` and
  the agents of SSH and GnuPG write no result, and are excused by name.
- **Its cost.** A task that leaves any other daemon must list `outputs`, or stop that daemon itself.
- **Open.** A waiting writer that would [add to a listed output](a-job-can-succeed-with-its-output-cut-short.md). A fix is known
  and was not built: a task could name its daemons, which would also serve one whose only result is its `stdout`.
- **Tests.** `only_outputs_excuse_the_stop_of_an_unknown_daemon` in `crates/runner/tests/processes`. In
  `testing/regressions/runner/`: `linger-misses-a-pause-in-a-thread.py`, `linger-misses-a-pause-in-an-event-loop.py`,
  `linger-stops-a-writer-that-waits-for-input.py` and `linger-excuses-agents-without-outputs.py`.

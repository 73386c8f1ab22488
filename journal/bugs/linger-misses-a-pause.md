# `linger` stops a writer that pauses in a thread or an event loop (partly open)

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** A left-over Python writer slept in a second thread, or in `asyncio`, before it saved. `linger`
  stopped it, and the job succeeded with no file and a note that named the process.
- **Cause.** Only a process's first thread was asked whether it sleeps, and an event loop sleeps in `epoll_wait`.
- **Fix.** The other threads are asked too, if the first waits on a lock, as it does to join them.
- **Cost.** Such a daemon, with a thread that polls by `sleep`, fails its job even with `linger`, as a polling loop does.
- **Open.** A wait on descriptors or a lock with a time limit. A daemon with a timer makes the same call, as `ssh-agent -t`
  does, so counting it would fail the tasks that `linger` is for. Listing `outputs` catches the missing file.
- **Tests,** in `testing/regressions/runner/`: `linger-misses-a-pause-in-a-thread.py`, and
  `linger-misses-a-pause-in-an-event-loop.py`, which is expected to fail.

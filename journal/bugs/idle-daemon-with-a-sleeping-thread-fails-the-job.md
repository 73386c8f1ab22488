# An idle server with a sleeping thread failed its job, even with `linger`

- **Found by.** A model that reviewed the fixes to the worker. No release had this.
- **How it showed.** A Python server that waited for a connection, and had a housekeeping thread, failed every job.
- **Cause.** The [fix for a pause in a thread](linger-misses-a-pause.md) took any thread's sleep for a pause.
- **Fix.** Other threads count only if the first waits on a lock. One that waits for input is idle, as `linger` says.
- **Cost.** A server that would save later, from such a thread, is stopped like any writer that waits for input.
- **Test.** `testing/regressions/runner/idle-daemon-with-a-sleeping-thread-fails-the-job.py`.

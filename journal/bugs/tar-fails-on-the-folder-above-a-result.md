# `tar` fails on the folder above a task's own (open)

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** `tar -C .. -c .` exits with 1, "file changed as we read it", if it takes over a second. `tar -c .`
  and `tar -C .. -c out` work. No release had this.
- **Cause.** The shim advances that folder's time each second, to [notice a restore](../vouching-for-output.md).
- **Fix.** None yet. Without that time, a restore of one job's folder would again succeed with older bytes, which is
  worse. Left to try: another folder between the two, which changes a layout that earlier shims share, or no new time
  while a process of the job has the folder open.
- **Cost.** The job fails, with `tar`'s message.
- **Tests.** `testing/regressions/runner/tar-fails-on-the-folder-above-a-result.py` is expected to fail.

# `tar` fails on the folder above a task's own

- **Found by.** A model that reviewed the fixes to the runner.
- **How it showed.** `tar -C .. -c .` exits with 1, "file changed as we read it", if it takes over a second. `tar -c .`
  and `tar -C .. -c out` work. No release had this.
- **Cause.** The shim advances that folder's time each second, to [notice a restore](../vouching-for-output.md).
- **Fix.** A folder keeps its time while a process of the job has it open.
- **Cost.** The shim lists the job's descriptors at each look. That folder's time shows no restore of a backup that was
  both taken and restored meanwhile.
- **Tests.** `testing/regressions/runner/tar-fails-on-the-folder-above-a-result.py`.

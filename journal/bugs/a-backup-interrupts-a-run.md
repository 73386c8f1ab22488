# A backup that only read interrupted a run

- **Found by.** A model that reviewed the fixes to the runner. No release had this.
- **How it showed.** Whole runs were `interrupted` as restored. One task ran `cp -a` of its instrument's folder after each
  cycle, one zipped and unzipped a file, and one ran `chmod` on a disk that keeps whole seconds.
- **Cause.** A file counted as [put back](a-job-can-succeed-with-its-output-cut-short.md) if it had been written since a
  backup and had its old time. That does not show that it lost anything.
- **Fix.** It must also be older or shorter than the shim has seen it, or have had a later time for over half a second
  without growing. One sight of a later time would not do: the shim wakes at the first write of a `cp -a`, and can see
  the copy before its time is set. Scratch files still count, since a result may be made from them.
- **Cost.** A restore is missed if the only change that it undoes did not lengthen the file, and came within about two
  seconds before it.
- **Tests.** `a_file_that_is_put_back…` in `crates/runner/tests/processes`. In `testing/regressions/runner/`:
  `a-backup-interrupts-a-task-that-copies-twice.py` and `backup-and-chmod-interrupt-a-run-on-a-disk-with-coarse-times.py`.

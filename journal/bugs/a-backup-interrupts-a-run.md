# A backup that only read interrupted a run

**In 0.5.0.** Jobs run in [the run folder](../the-run-folder.md), and no file's times are read. The rest of this page is how it stood in 0.4.0.

- **Found by.** A model that reviewed the fixes to the runner. No release had this.
- **How it showed.** Whole runs were `interrupted` as restored. One task ran `cp -a` of its instrument's folder after each
  cycle, one zipped and unzipped a file, and one ran `chmod` on a disk that keeps whole seconds.
- **Cause.** A file counted as [put back](a-job-can-succeed-with-its-output-cut-short.md) if it had been written since a
  backup and had its old time. That does not show that it lost anything.
- **Fix.** A file that has grown in place and kept its very time is not put back. That mends the disk with coarse times.
- **Open.** The repeated `cp -a`, and the unzipped file. The job's output and exit code are delivered. Asking for proof of
  a loss mended both, but [let restores succeed](a-restore-of-a-deleted-or-fresh-file-succeeds.md), and was undone.
- **Why no fix is safe.** The task's `cp -a RUN/. .` makes the calls of a restore's `cp -a BACKUP/. .`, and leaves the same
  bytes and times. They differ only in whether the file changed in between, which may take less time than the shim
  needs to look. Scratch files cannot be left out, since results are made from them.
- **Tests,** in `testing/regressions/runner/`: `backup-and-chmod-interrupt-a-run-on-a-disk-with-coarse-times.py`, and
  `a-backup-interrupts-a-task-that-copies-twice.py`.

# A bad block in a waiting result kept its job running

- **Found by.** A model that tested failing disks.
- **How it showed.** One sector of a sealed result gave EIO. The job stayed `running`, even after a cancel.
- **Cause.** Opening and restoring a blob both gave up at the first failed read, and a cancel had no way out but a
  restore.
- **Fix.** Both pass over what they cannot read, and the piece is sealed again from the folder. If that keeps failing,
  `status` says so, and a cancel keeps the folder. A blob that may have more stays for the next start.
- **Cost.** None.
- **Tests.** `testing/regressions/stress/a-bad-block-in-a-waiting-result-keeps-its-job-running.py`.

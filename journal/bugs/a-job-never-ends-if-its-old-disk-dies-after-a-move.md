# A job never ended if its old disk died after a move

- **Found by.** A model, as the open part of [an earlier fix](recover-hangs-on-a-dead-disk.md).
- **How it showed.** A worker had taken over a job that ran in its former folder. That disk died, and the job stayed `running`.
- **Cause.** Only the first search gave up on a folder after 15 s of I/O errors.
- **Fix.** Every look does.
- **Cost.** A former disk that fails for 15 s and then recovers interrupts its jobs. Their output stays on it.
- **Tests.** `testing/regressions/runner/a-job-never-ends-if-its-old-disk-dies-after-a-move.py`.

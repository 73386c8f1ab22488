# A job that was blocked for lack of inodes showed as plainly running

**Found by** a model that tested the runner.

**How it showed.** Its logs could not be created, so the task waited at its next write, and `status` gave no reason.

**Cause.** The worker looked at the disk only once its journal lacked room, and the journal needs no new inode.

**Fix.** For a running job it always looks. A quota or an I/O error that only the shim meets is still not reported.

**Cost.** One `statvfs` for each question about a running job.

**Tests.** `testing/regressions/runner/job-blocked-for-inodes-gives-no-reason.py`.

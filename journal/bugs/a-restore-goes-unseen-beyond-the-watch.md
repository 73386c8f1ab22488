# A restore went unseen in a job with very many folders, or with no inotify instance

**Found by** a model that listed the known bugs.

**How it showed.** A file of a running job was put back with its earlier time, and the job succeeded with a line missing.

**Cause.** The shim watched the 1,024 newest folders, and none without an inotify instance.

**Fix.** It polls the others. We had thought that polling cannot tell a restore from a task's repeated `cp -a`, whose unfinished copy has the
present time and then an earlier one. But no copy ends shorter than it was on the way, so a file that does has gone back.

**Cost.** Such a job's shim spends up to about a tenth of its time listing folders.

**Still open,** with no script: a polled file that is restored to a version which is no shorter, or whose later version no pass saw.
Only inotify shows whether a file was closed in between. Withholding every such success would interrupt all sound jobs with large trees.

**Tests.** `testing/regressions/limits/a-restore-goes-unseen-beyond-the-watch.py`, and a story for the mutant `polled-copy-taken-for-a-version`.

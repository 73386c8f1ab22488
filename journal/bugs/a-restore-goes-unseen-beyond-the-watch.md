# A restore goes unseen in a job with very many folders, or with no inotify instance

**Open.** Found by a model that listed the known bugs. `testing/regressions/limits/a-restore-goes-unseen-beyond-the-watch.py` shows it.

A file of a running job is put back with its earlier time, and the job succeeds with a line missing.

**Cause.** The shim watches the 1,024 newest folders, and none without an inotify instance.

**What was weighed.** Neither was built. Withholding every such success would interrupt all sound jobs with large trees. Polling cannot tell a restore
from a task's repeated `cp -a`, whose unfinished copy has the present time and then an earlier one. Only inotify shows whether a file was closed in between.

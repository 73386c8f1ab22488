# A plate that is moved to another file system gets its jobs from before `--again` (open)

**Found by** a model that checked a record of clients' requests, after the last fixes.

**How it shows.** Two plates without keys share a template, and have inputs of over 1 MiB. One is run with `--again` and then moved to another
file system. `batch` there exits with 0 and gives its first run's jobs. Nothing runs twice. 0.3.0 does the same.

**Cause,** read in the code. A large input's fingerprint has its inode, so the copy is known only by its rows, which lead to the other plate's series.

**Open, and not reached.** `batch` should ask when the rows lead to several series.

**Test.** `testing/regressions/client/copied-plate-gets-its-jobs-from-before-again.py`, which is expected to fail.

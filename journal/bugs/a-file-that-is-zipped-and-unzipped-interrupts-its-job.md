# A file that was zipped and unzipped interrupted its job

**Found by** a model that tested the runner.

**How it showed.** About half of the runs that packed a file with Python's `zipfile` or `tarfile`, and unpacked it, were
`interrupted`.

**Cause.** Those round a time down to an even second or to a double. Only whole seconds were allowed for, so the copy
passed for an earlier version.

**Fix.** A copy is the newest version if it has that one's length, and its time is rounded down by no more than its own
grain explains. If the shim never saw the newest version, the copy must be longer than all that it saw.

**Cost.** A restore goes unnoticed if its version has the same length and is that close in time.

**Tests.** `testing/regressions/runner/a-file-that-is-zipped-and-unzipped-interrupts-its-job.py`.

# A worker that came back under another parent missed its run folder

**Found by** a model that reviewed the fixes to run folders.

**How it showed.** A run ended while its worker was off. The worker was restored elsewhere from an early backup, or recovered there. The job was `interrupted`
with no output, which still lay in the former run folder.

**Cause.** Only the worker's folder named its run folder, and the search looked only beside it.

**Fix.** The journal names it, in `Record::RunFolder`. Before any effect of its recovery, a worker that finds that folder on this machine with its own marker
notes it in `former-run-folder` and starts again. The usual search then brings it, and `kept` and `retire` see it too. Importing into a runner that
is already running was rejected, since its idle shims would pass for those of the imported jobs.

**Cost.** A new kind of record. A path that is not UTF-8 is not found this way.

**Test.** `testing/regressions/runner/an-early-backup-under-another-parent-misses-its-run-folder.py`.

# A power cut during a commit paused a one-slot task

**Found by** a model that tested the real programs.

**How it showed.** A workstation lost power during a run, after its mirrors had synced an entry and before it had. The queued reagent then waited for the owner.

**Cause.** A disk that is behind its mirrors may be a clone's, whose original still drives the instrument.

**Fix.** While a job of a one-slot task is starting or running, each entry is synced on the worker's disk before it is sent. Excusing one missing
commit of the same term was rejected, since a whole-disk clone has that term too.

**Cost.** Commits then take the two syncs in turn. A full disk holds no entry back, so a power cut on one can still pause the task.
A `require_key` task [now pauses after any lost run](a-clone-drove-its-cut-off-originals-instrument.md), so this holds only for other tasks.

**Test.** `testing/regressions/known/a-power-cut-in-a-commit-pauses-an-instrument.py`.

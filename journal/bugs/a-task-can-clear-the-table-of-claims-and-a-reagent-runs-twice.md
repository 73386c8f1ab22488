# A task could clear the table of claims, and a reagent ran twice

**Found by** a model that reviewed the runner's fixes.

**How it showed.** A task zeroed its account's System V segments. A restart then ran a running reagent again. No release had this.

**Cause.** The table had become such a segment, in the wrong belief that what is no file is out of tasks' reach. Landlock does not cover them.

**Fix.** That change is undone, and the table is a memfd again.

**Cost.** [The bug that it mended](a-kill-of-a-worker-and-its-shims-interrupts-jobs-that-never-ran.md) is open again.

**Test.** `testing/regressions/runner/a-task-can-clear-the-table-of-claims-and-a-reagent-runs-twice.py`.

# A daemon's child failed the job

**Found by** a model that tested the runner.

**How it showed.** A task stopped a polling script that it listed in `daemons`, and failed for that script's `sleep`.

**Cause.** An orphan was judged by its own name alone.

**Fix.** For a task with `daemons`, each look notes who runs under whom. A daemon's `sleep` is covered, and so is a
child that a signal ends together with it. Any other that outlives it is judged as before, since [covering more was
unsafe](a-daemons-failed-writer-succeeds-with-a-cut-file.md).

**Cost.** The shim reads such a task's whole tree of processes ten times a second.

**Tests.** `testing/regressions/runner/a-daemons-child-fails-the-job.py`.

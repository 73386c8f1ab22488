# A daemon's child failed the job

**Found by** a model that tested the runner.

**How it showed.** A task stopped a polling script that it listed in `daemons`, and failed for that script's `sleep`.

**Cause.** An orphan was judged by its own name alone.

**Fix.** For a task with `daemons`, each look notes who runs under whom. A daemon's orphan is still waited for, but its
end fails nothing unless it was seen to write a file of the result. Stopping it at once would be unsafe: with `daemons =
["R"]`, the main script's own background writer is a daemon's child too.

**Cost.** The shim reads such a task's whole tree of processes ten times a second.

**Tests.** `testing/regressions/runner/a-daemons-child-fails-the-job.py`.

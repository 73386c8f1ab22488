# Once its task was gone, a repeat with an input file was a false `conflict`

**Found by** a model that tested the clients.

**How it showed.** The identical command exited with 16, and said that the input files differed.

**Cause.** The task's description says which parameters are files, so the path was sent as text.

**Fix.** For a task that is not listed, the request that has the key says which are files, on any machine.

**Cost.** One question to the worker, for such a task only.

**Tests.** `testing/regressions/client/repeat-is-a-conflict-once-the-task-is-gone.py`.

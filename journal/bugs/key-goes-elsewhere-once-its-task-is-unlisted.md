# A key went to a second worker once the first no longer listed its task

**Found by** a model that tested the clients.

**How it showed.** A reagent was submitted, its task was renamed, and its key then ran on another worker.

**Cause.** With no outcome to go by, the home asked the present tasks whether the key was needed.

**Fix.** A task that is no longer listed counts as one that needed its key.

**Test.** `testing/regressions/client/key-goes-to-a-second-worker-once-its-task-is-unlisted.py`.

# A task could kill its worker

**Found by** a model that listed the known bugs.

**How it showed.** Under an ordinary account, a task's `kill -9` ended its worker.

**Cause.** Only root's tasks were put under Landlock's scope for signals.

**Fix.** Every form of the sandbox has that scope where Linux offers it, which is from 6.12 on.

**Cost.** A task can no longer signal a service of its account that runs outside the job. Older kernels have no such guard.

**Test.** `testing/regressions/limits/a-task-can-kill-its-worker.py`.

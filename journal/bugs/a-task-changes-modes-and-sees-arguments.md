# A task can change the worker's modes, or see another job's arguments

**Found by** the developers, and reproduced on real processes by a model.

**How it shows.** Where no namespace could be made, a task set the mode of the worker's key to 666. Under an ordinary
account, one user's task listed a parameter of another's job.

**Cause.** Landlock has no right for modes. An ordinary account's sandbox shares `/proc` with the other jobs.

**Open. A lead.** The worker could put the modes of its files back, as it does for its folder. Each job could get a PID
namespace and its own `/proc`.

**Tests,** in `testing/regressions/`, which are expected to fail:

- `runner/task-changes-the-modes-of-the-workers-files.py`
- `runner/task-sees-another-jobs-arguments.py`

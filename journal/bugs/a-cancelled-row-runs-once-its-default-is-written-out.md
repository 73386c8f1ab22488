# A cancelled row runs from a new laptop once its default is written out

**Open.** Found by a model that tested the fixes to fleets. `fleet/a-cancelled-row-runs-once-its-default-is-written-out.py` shows it.

- **How it shows.** A job without a key is left, and so is its cancel. Its user's identity is replaced, and she repeats it with a parameter that has its
  default value. The repeat runs, where [an exact one is held](a-cancelled-row-without-a-key-runs-from-a-new-laptop.md).
- **Cause.** `held_key` hashes the parameters as they were typed.
- **A lead, not yet tried.** Hold the work as the task's definition completes it too. The typed form must stay, since a default may change before the repeat.

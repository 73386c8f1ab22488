# A cancelled row runs from a new laptop once its default is written out

Found by a model that tested the fixes to fleets. `fleet/a-cancelled-row-runs-once-its-default-is-written-out.py` shows it.

- **How it showed.** A job without a key is left, and so is its cancel. Its user's identity is replaced, and she repeats it with a parameter that has its
  default value. The repeat runs, where [an exact one is held](a-cancelled-row-without-a-key-runs-from-a-new-laptop.md).
- **Cause.** `held_key` hashed the parameters as they were typed.
- **Fix.** The work is also held as the task's definition completes it, and a repeat is looked up in both forms. The typed form stays, since a default may
  change before the repeat.
- **Cost.** Up to two records for each such cancel. Releasing the written-out repeat leaves the typed form held, so that may need a `release` of its own.

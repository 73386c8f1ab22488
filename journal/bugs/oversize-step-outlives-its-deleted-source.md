# A step that was too large for the disk waited on after its source was deleted

- **Found by.** A model that reviewed the fixes to the worker. No release has it.
- **How it showed.** The step stayed `accepted`, and asked for a larger disk that would not have helped.
- **Cause.** When it [gave up its turn](64-steps-that-cannot-fit-hold-up-a-small-one.md), it also stopped asking about its sources.
- **Fix.** It asks as any step without a turn does. So beyond 512 outcomes set aside, it too learns of a deletion only at its turn.
- **Test.** `testing/regressions/core/oversize-step-outlives-its-deleted-source.py`.

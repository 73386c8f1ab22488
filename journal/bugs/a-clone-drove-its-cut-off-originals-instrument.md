# A clone drove its cut-off original's instrument

- **Found by.** A model that tested the real programs.
- **How it showed.** A machine was cloned during a reagent's run, with its disk and its ID, and the original was cut off. The clone started the next reagent while the first still ran.
- **Cause.** [The test for a copy](two-copies-drive-one-instrument.md) cannot tell such a clone from a worker after a power cut.
- **Fix.** Any lost run of a `require_key` task pauses that task. A reagent may be left in the instrument after a real power cut too.
- **Cost.** After a power cut, a `worker stop --kill` or the death of a shim during a reagent's run, somebody must run `worker resume`.
- **Not chosen.** Deleting the test for a copy. It is all that protects a task with `slots = 1` and no `require_key`, which should go on by itself after a power cut.
- **Tests.** `testing/regressions/core/a-cloned-machine-drives-its-cut-off-originals-instrument.py`, and the mutant `a-lost-reagent-pauses-nothing`.

# A keyless large result cannot be collected from another machine

**Found by** a model that tested results.

**How it showed.** With the worker off, `fetch ID` on a second machine got no answer, although the mirrors had the result.

**Cause.** The first machine had acknowledged the outcome, so the worker left no deposit.

**Fix.** An outcome with a large result is always deposited. A small result is inside its outcome, which the first machine has.

**Test.** `testing/regressions/results/a-keyless-result-cannot-be-collected-from-another-machine.py`.

**Cost.** One deposit for each keyless job with a large result.

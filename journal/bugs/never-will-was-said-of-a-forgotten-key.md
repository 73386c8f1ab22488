# "It never will" was said of a key that may have been forgotten

**Found by** a model that tested the operator's tools.

**How it showed.** A restored worker had lost its mirrors, and paused its reagents. A cancel of a key that had run was still
signed as never started, for every user, which sends the reagent to another instrument.

**Cause.** The key's scope trusted the ledger, whatever the pause said of it.

**Fix.** While that pause stands, an outcome speaks only for its own job.

**Tried.** Keeping a fleet's claim after such a cancel. In the simulator that left a key which had never run barred for
everybody, so the claim is still freed. An earlier take of the forgotten history usually has a higher stamp, and stands.

**Tests.** `a_cancel_promises_nothing_of_a_key…` in the simulator, and
`testing/regressions/operator/never-will-is-said-of-a-key-that-ran.py`.

# A pool refuses an upgraded home's left job, and says that the home must be upgraded

**Open.** A model found it on the real programs. Its script has the same name, and the fix below is only proposed.

**Kind:** wrong answer (a small regression)

**Needs:** one ordinary fault

**Promise:** CHANGELOG.md: "Upgrade the machines that use pools." HOME-9, OPS-15.

**Shows:** Bob used the pool with 0.5.0. He upgrades, and leaves a job while the pool's host is off. When that returns, the job is refused: "a pool needs sealrun 0.6.0 or later on your machine; upgrade". It spends no key. 2 of 2. **0.6.0 runs it.** Needs SEALRUN_050.

**Cause:** `Core::date` (client/src/core/plan.rs) copies `takes_trees` from the saved card, and 0.5.0 saved that without `knows_trees`. The new check in admission/checks.rs takes the gap for an old client.

**Fix:** Set `takes_trees` whenever the roster says that the address is a pool's, since no pool is older than 0.6.0.

# The first fixes after 0.6.0

Models found, fixed and checked all of this. [Known issues](../docs/known-issues.md) has what is open, and [bugs/](bugs) has the causes.

| Scripts | Hold now | Open |
|---|---|---|
| The 132 finds in 0.6.0, with their duplicates | 71, and one that cannot run, about an idle import | 60 |
| Of those, the 38 second runs, losses and false successes | 34 | 4 |
| 29 more finds in 0.6.0 | 13 | 16 |
| 20 finds by those who checked the fixes | 12, and 5 that went with a withdrawn fix | 3 |

**The four worst that remain** are `a-function-that-was-not-found-once-fails-every-job`, the snapshot's case of `a-restored-and-rebooted-worker-believes-one-old-mirror`,
one case of `a-pools-result-is-out-of-reach-once-a-grant-on-its-absent-member-ends`, and `two-machines-again-makes-two-new-jobs-after-an-unanswered-repeat`, which fails only now and then.

**Fixes made bugs.** Fifteen of the 19 finds by the testers of the fixes were new. They included a second run of a step, a start after a cancel, and reagents that ran with
wrong values, all now fixed. [Approval as each task's own state](approving-a-tasks-files.md) gave three false successes, and was withdrawn. Its repairs were never run.

**Not checked**
- None of the 33 new mutants was tried, and the 33 that survived in 0.6.0 were not traced.
- Seeds 81003358 and 81003254 pass after their fixes, but other changes may have shifted them. Seeds 81000268, 81006222 and 82008094 were not looked at.
- Most scripts were not run again on 0.6.0 by whoever fixed them. Their finders had seen them fail there.
- Only a function's call was timed. Each reagent's start has two more syncs, and each large result two more policies.
- The fixes that followed the testers' finds had no further tester.

**Sharing eight cores.** Five trees that each rebuilt the protocol crate waited ten minutes for a build. One build of the merged code took three. Hard links between
the trees' incremental caches corrupt them, since rustc rewrites its `.bc` files in place.

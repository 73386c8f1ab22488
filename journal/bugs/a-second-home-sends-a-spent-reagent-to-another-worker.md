# A second home sent a spent reagent's key to another worker

**Found by** a model that tested homes.

**How it showed.** A laptop knew two workers that share no fleet. It sent one a key that the same user had already run on the other, from another
machine, and the reagent ran twice. A restored home did the same.

**Cause.** Only the home's own records were checked.

**Fix.** The client [asks the home's other workers](../asking-other-workers.md), or their mirrors if they are off, before a reagent's key leaves.

**Test.** `testing/regressions/client/a-second-home-sends-a-spent-reagent-to-another-worker.py`, and the simulator's stories in
`story/scripted/other_workers.rs`.

# A worker that is killed at its first entry doubts its journal

**Found by** a model that tested the core.

**How it showed.** Its first reagent ever waited for the owner.

**Cause.** The log had a manifest whose members held nothing, so they counted as lost.

**Fix.** A log of only its founding entry has no gap, unless a later term was ever bid for.

**Test.** `testing/regressions/core/a-worker-killed-at-its-first-entry-doubts-a-journal-that-it-never-had.py`.

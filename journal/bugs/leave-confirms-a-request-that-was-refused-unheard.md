# `--leave` confirmed a request that was refused unheard

**Found by** a model that tested the known bugs.

**How it showed.** The line dropped before a refusal came. The repeat exited with 0 once the worker was off, and nothing ran.

**Cause.** Only the refusals of left requests were deposited.

**Fix.** Every recorded refusal is, so the search before a repeated `--leave` finds it.

**Cost.** One more journal entry for a refusal.

**Test.** `testing/regressions/known/leave-confirms-a-request-that-was-refused-unheard.py`.

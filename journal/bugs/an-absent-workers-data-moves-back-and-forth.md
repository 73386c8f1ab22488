# An absent worker's data moves back and forth

**Found by** a model that tested hosting.

**How it showed.** A result left a nearly full disk and came straight back, until the chain was full.

**Cause.** The member without the result judged a move by its own few bytes.

**Fix.** Each member reports the bytes that it holds, and the largest figure counts.

**Test.** `testing/regressions/hosting/an-absent-workers-data-moves-back-and-forth.py`.

# The key `40.000` got the success of the reagent `40`

**Found by** a model that tested the clients.

**How it showed.** With equal parameters it exited with 0, although it may have meant 40000.

**Cause.** The worker looked for a spent key before it doubted the number.

**Fix.** Such a key is refused unless the first job had the same spelling. Once that job is dropped, its spelling is
unknown and the key still leads to it. A sheet's check also no longer takes a silent worker for an unspent key.

**Test.** `testing/regressions/client/ambiguous-number-gets-another-reagents-success.py`.

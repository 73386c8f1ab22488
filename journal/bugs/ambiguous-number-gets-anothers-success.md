# The key `40.000` got the success of the reagent `40`

**Found by** a model that tested the clients.

**How it showed.** With equal parameters it exited with 0, although it may have meant 40000.

**Cause.** The worker looked for a spent key before it doubted the number.

**Fix.** Such a key is refused unless the first job had the same spelling. Once that job is dropped, its spelling is
unknown and the key still leads to it. A sheet's check also no longer takes a silent worker for an unspent key.

The client could still answer such a request itself, with a job that it took for open. A job that had just been looked up was open
until its outcome came, so the test failed 8 times in 30 on a busy machine. Now neither an open job nor a deposit answers a key that may differ.

**Test.** `testing/regressions/client/ambiguous-number-gets-another-reagents-success.py`.

# A cancelled and refused request answered wrongly for its repeats

**Found by** a model that tested the fixes to the client.

**How it showed.** Its key gave `refused` after it had run from another machine. Without a key, a repeat ran although the advice
said that it would not.

**Cause.** [The fix that keeps such a request](a-cancelled-row-that-expired-runs-with-its-sheet.md) never asked the worker, and
knew the work only by its exact text.

**Fix.** A submission first asks about such a key, and compares work with defaults filled in. The advice is given only for a key
or a sheet's row.

**Cost.** One more look at the outbox for a submission.

**Test.** `testing/regressions/client/a-cancelled-and-refused-request-answers-wrongly-for-its-repeats.py`.

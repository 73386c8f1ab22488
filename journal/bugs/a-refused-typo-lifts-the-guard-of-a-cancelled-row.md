# A refused typo lifted the guard of a cancelled row

**Found by** a model that tested the clients.

**How it showed.** A row was cancelled and had expired. A mistyped command with its key was refused, and the sheet's repeat ran the row.

**Cause.** Any later request with that key was taken for the user's `--again`.

**Fix.** Every keyed request records its `--again`, and only one for the same work ends the cancel.

**Cost.** One more small record for each such request.

**Test.** `testing/regressions/client/a-refused-typo-lifts-the-guard-of-a-cancelled-row.py`.

# A pending replacement runs a reagent that another home has moved

**How it shows.** One home saves a replacement that it cannot send yet. Another runs the reagent on a second worker, outside a fleet.
The first then sends its request, and the reagent starts again.

**Cause.** Only the first home knows of its request, so no question can find it. The first worker never hears of the move.

**Fix.** The first worker [counts the move](../moving-a-key.md), and then refuses that request.

**Tests.** `client/pending-replacement-runs-a-moved-reagent`.

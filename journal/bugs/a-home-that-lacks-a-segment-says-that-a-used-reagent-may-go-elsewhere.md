# A home that lacked a segment said that a used reagent may go elsewhere

**Found by** a model that reviewed the fixes of the client.

**How it showed.** `cancel` on a second worker said that the work may go to another, although the lost segment had its
run on the first.

**Cause.** Only requests and `doctor` checked that the outbox is complete.

**Fix.** So does any view of a job that would free its key. It fails with `damaged_outbox`.

**Cost.** In such a home, that cancel is sent, but its answer shows only once the file is back or given up.

**Tests.** `testing/regressions/client/a-home-that-lacks-a-segment-says-that-a-used-reagent-may-go-elsewhere.py`.

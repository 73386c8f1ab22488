# A finished job was called `accepted`, and its proof had no outcome

**Found by** a model that tested sheets and pipelines.

**How it showed.** That befell a result of 90 kB, asked for by its ID from another machine.

**Cause.** The receipt was taken for the whole answer, although the outcome came in the next message.

**Fix.** If an answer brings only the receipt, the client asks once more.

**Cost.** One more round trip at the first look at such a job.

**Test.** `testing/regressions/client/a-finished-job-is-called-accepted-and-its-proof-has-no-outcome.py`.

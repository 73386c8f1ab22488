# A retry that sent nothing was carried out by a later plain `batch`

**Found by** a model that tested 0.6.0.

**How it showed.** `--retry-failed` was refused for a reagent that had moved, and said that no job was sent. A later repeat with no option ran the failed rows without keys again.

**Cause.** The home records a run's retries before it saves their requests, so that a crash can be resumed. Only saving them found the objection.

**Fix.** A command whose first requests are refused takes that record back. The records that it would have replaced are kept for this.

**Cost.** A retry leaves a few more small files in the home.

**Test.** `client/a-retry-that-sent-nothing-is-carried-out-by-a-later-plain-batch`.

# A request that had been refused was confirmed as left again

**Found by** the models that fixed left jobs.

**How it showed.** A worker refused a left request, and went off. The repeated `--leave` exited with 0, and nothing ran.

**Cause.** Only the worker knew of the refusal.

**Fix.** The worker deposits the answer to a left request that it turns away, and only then drops the item. A client that
leaves a request again first searches the mirrors. It then tells the refusal, and the next repeat makes a new request.

**Cost.** One search before a repeated `--leave`.

**Test.** `testing/regressions/connectors/leave-confirms-a-refused-job-while-its-worker-is-off-again.py`.

# Checking from outside

The simulator and the lab share the implementation's types, and so its assumptions. This check was written from the promises
and the manual alone. [The manual's page](../docs/outside-check.md) has the method and the current figures.

## Choices

- **The counter is a UDP server, and the task waits for its answer.** A file on the worker's machine would be lost in the
  same power cut that might cause a second start. A nonce made by the task tells a resend from a second start, and since
  the task also prints it, a result can be tied to the start that made it. No other design was built.
- **The last retry comes from a new home.** The first home would answer from its own outbox, and prove nothing about the
  worker. If a worker has forgotten a job, this retry runs it again, and the counter shows it.
- **Proofs are sampled.** Each takes a process of its own. Other sheet rows are compared by their digests.

## Runs

| Code | Where | Jobs | Ended with no receipt | Other violations |
|---|---|---|---|---|
| About `ff4ee55` | One machine | 1,280 | 13 | 0 |
| The same | Separate, 250 jobs/s | 52,031 | 67 | 0 |
| The same | Separate, 2,500 jobs/s | 548,900 | 407 | 0 |
| `3b9770f` | One machine, 2 cores, two runs | 2,613 | 57 | 0 |
| `4f671f0` | One machine, four runs | 12,417 | 134 | 0 |
| The same | Separate, 250 jobs/s | 54,544 | 67 | 0 |
| The same | Separate, 2,500 jobs/s | 525,382 | 265 | 0 |
| `2cf34d5` | One machine, five runs | 14,552 | 0 | 0 |
| `95cce76` | Separate, 250 jobs/s | 54,458 | 0 | 0 |
| The same | Separate, 2,500 jobs/s | 522,869 | 0 | 0 |

A job with no receipt is reported again, as a mismatch, if its proof is taken later. Those reports are not counted here,
and only the first ten of each run were printed. In the first run on separate machines the replacement relay node could not
be started, so that run ended on two nodes.

## What it found

- **A job could end with no receipt.** If the outcome arrived first, the client reported it and sometimes exited without
  the receipt. One home of the first run then printed a proof with `"receipt": null`, which `verify` accepted. Nothing ran
  twice, but the first promise says that the client holds a receipt. The rule was kept as it was, and since `e63aab4` the
  client holds an outcome back until it has both.
- **A replaced relay node was not always taken at once.** Many workers first shrank to two mirrors, and added the new one 22
  to 30 s later. Either of the two could stall them in that time. At `95cce76`, all 24 went straight to three, in both runs.
- **The manual** had no format for proofs, which was guessed from a sample. It also warned against restoring a mirror's
  disk, while promising that any one disk may be restored. The check restores one in every round, with no harm seen.
- **`fetch --json`** gave `stdout: null` for a short text output when the result was a blob. No rule checks this.

## Its own mistakes

Its first run passed `jobs` two options that exclude each other. On separate machines, one verdict was first taken with a
client's record missing, and called that client's jobs unasked for; another stopped at a job left in a home by the run
before. Both were judged again from the same records, with nothing rerun.

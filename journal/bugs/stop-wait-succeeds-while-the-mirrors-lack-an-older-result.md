# `worker stop --wait` succeeded while no mirror had an earlier result

- **Found by.** A model that tested the operator's tools.
- **How it showed.** The only node's disk was replaced. The stop cut the refill off and exited with 0. The folder was given up,
  and a result was gone.
- **Cause.** The stop looked only at results that had no outcome yet.
- **Fix.** It also waits while a blob on this disk lacks its quorum. A worker that ends in that state leaves [a mark](stop-wait-succeeds-after-a-power-cut.md),
  on which the command fails. A refill is no progress, since it can take days and a shutdown waits for the stop.
- **Cost.** Such a stop takes 30 s longer, as does one of a worker that has not heard from a result's holder since its start.
- **Test.** `testing/regressions/operator/stop-wait-succeeds-while-the-mirrors-lack-an-older-result.py`.

# `worker stop --wait` failed for stored results while one node was down

**Found by** a model that checked a record of clients' requests, after the last fixes.

**How it showed.** A worker started while one node of three was down, and ran nothing. `stop --wait` took 30 s and exited with 1, for large
results that were stored long before. Nothing was lost.

**Cause.** After a start, a worker knows only of copies that a mirror reports. It would not replace a silent holder of an old result
for minutes, so the stop waited for a copy that nobody was making.

**Fix.** While a stop [seeks its proof](../a-stop-needs-fresh-proof.md), a failing holder is replaced as it is for a new result.

**Tests.** `testing/regressions/operator/stop-wait-fails-while-one-node-is-down.py`, and the simulator's
`a_stop_takes_no_earlier_report_of_a_blob_for_proof`.

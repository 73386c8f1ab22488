# `short_of_copies` was 0 while a result was on the worker alone

- **Found by.** A model that tested the operator's tools.
- **How it showed.** A run ended during an outage, with a result of 50 KB. The metric said that the disk could go.
- **Cause.** It counted only large results and inputs.
- **Fix.** It also counts results that are being stored, and 1 for an uncommitted outcome or a journal that the mirrors
  lack.
- **Cost.** A busy worker shows more than 0 more often. Output in `worker kept` is not counted, so `worker retire` stays
  the full check.
- **Tests.** `testing/regressions/operator/short-of-copies-is-zero-while-a-result-is-on-the-worker-alone.py`.

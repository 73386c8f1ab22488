# The Snakemake example deleted the only copy of a result

**Found by** a model that tested the clients of 0.3.0.

**How it showed.** The workflow was run again after nine days with a longer `wait`. Snakemake deleted the sample's
output, and the worker had dropped it as collected.

**Cause.** The result was saved straight into a rule's output, and `wait` was among the rule's parameters.

**Fix.** It is saved in `results/KEY` and linked into the output. `wait` is no parameter.

**Tests.** `testing/regressions/connectors/snakemake-example-deletes-the-only-copy.py`, and the failed rerun in
`examples/snakemake/check`.

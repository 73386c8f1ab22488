# The Snakemake example passed off an old result

**Found by** a model that tested connectors.

**How it showed.** After a `trim` that failed, the next invocation exited with 0 and kept the earlier run's table.

**Cause.** Snakemake does not remake a missing intermediate.

**Fix.** The first rule asks for the trimmed reads too.

**Test.** `testing/regressions/connectors/snakemake-example-passes-off-an-old-result.py`.

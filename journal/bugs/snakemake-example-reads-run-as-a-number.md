# The Snakemake example gave run 1.10 the result of run 1.1

- **Found by.** A model that tested the clients.
- **How it showed.** `--config run=1.10` exited with 0 and the result of an earlier `run=1.1`.
- **Cause.** Snakemake turns a value into a number if it can, before the example makes its key from it.
- **Fix.** The example refuses a `run` that is not text. Quotes do not help, since Snakemake strips them.
- **Test.** `testing/regressions/connectors/snakemake-example-reads-run-as-a-number.py`.

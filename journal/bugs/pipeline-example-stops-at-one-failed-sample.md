# One failed sample stopped the pipeline example for all

**Found by** a model that tested the connectors.

**How it showed.** Each run of `examples/pipeline/run` exited at its first step, and the good samples were never sorted.

**Cause.** `batch --leave` exits with a failed row's code, and the script has `set -e`.

**Fix.** The steps that are left go on after the codes 10 to 12. The last step gives the status.

**Tests.** `testing/regressions/connectors/pipeline-example-stops-at-one-failed-sample.py`.

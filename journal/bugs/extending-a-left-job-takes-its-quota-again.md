# Extending a left job took its quota again

**Found by** a model that tested the real programs.

**How it showed.** A job with a 5 MiB input was left for an hour, under a `--left-quota` of 8 MiB. A repeat with `--ttl 7d` failed with `left_quota`, and only the first deadline stood.

**Cause.** The later deadline needs a new request, whose inputs were sealed again under a new ID. The mirrors added both up.

**Fix.** The same files now give [the same segments](../inputs.md), so both requests name one copy.

**Test.** `testing/regressions/results/extending-a-left-job-takes-its-quota-again.py`.

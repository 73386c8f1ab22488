# `max_output` did not stop a task that wrote beside its input

**Found by** a model that tested the runner.

**How it showed.** A task wrote 100 MB to `"$1.sorted"` under a limit of 1 MiB. It ran to its end, and only then failed.

**Cause.** While a task ran, only `SEALRUN_OUT` was measured, although its result takes in the rest of its workspace.

**Fix.** The whole workspace is measured, but for `HOME`, `TMPDIR` and the bytes that the inputs came with.

**Cost.** The inputs and scratch files are walked at each check. A temporary file beside an input now counts while it exists.

**Tests.** `testing/regressions/runner/max-output-does-not-stop-writes-beside-an-input.py`.

# `rotate-key` and a failed print counted as seeing an end

**Found by** a model that tested the clients.

**How it showed.** After either, the repeat of a keyless `run --out` ran a second job.

**Cause.** `rotate-key` asked for the status, and the download marked the end before the command had printed it.

**Fix.** The first marks nothing, and commands mark it after printing.

**Test.** `testing/regressions/client/rotate-key-and-failed-printing-count-as-seen.py`.

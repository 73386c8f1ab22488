# Output to a non-blocking pipe stopped at 64 KiB

**Found by** a model that tested field conditions.

**How it showed.** `run`, `logs` and `batch` failed with "Resource temporarily unavailable".

**Cause.** A full pipe was taken for an error.

**Fix.** Writes to both streams try again each millisecond.

**Cost.** Such a pipe takes about 64 KiB a millisecond at most.

**Tests.** `testing/regressions/field/non-blocking-pipe-cuts-the-output.py`.

# `worker stop --wait` succeeded after a power cut that left a result on one disk

- **Found by.** A model that tested the operator's tools.
- **How it showed.** A reagent that only prints ended while the relay was away, and the power failed. The stop exited with 0, the
  folder was given up, and the job ended `interrupted`.
- **Cause.** The command looked only for jobs' folders and handovers. This outcome was in the journal's uncommitted tail.
- **Fix.** A worker makes the file `unmirrored` at its start, and removes it only if it stops with every result on the mirrors.
  The command fails while that is there.
- **Cost.** After any crash the command fails until the worker has run again. A disk that cannot take an empty file gets only a warning.
- **Test.** `testing/regressions/operator/stop-wait-succeeds-after-a-power-cut-with-an-unstored-result.py`.

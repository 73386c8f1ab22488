# A look after a failed redirection let the repeat run again

**Found by** a model that reviewed the fixes to the client.

**How it showed.** A keyless `run > FILE` failed on a full disk. After `sealrun jobs`, the same command ran a second
job.

**Cause.** Only `--out` marked a result as about to be saved, so the look made its end count as seen.

**Fix.** Every call that passes a result on by itself marks it so.

**Test.** `testing/regressions/client/look-after-a-failed-redirection-runs-again.py`.

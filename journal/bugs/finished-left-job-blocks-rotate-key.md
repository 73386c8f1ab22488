# A left job that has finished blocks `rotate-key`

**Found by** a model that reviewed the fixes to the client.

**How it showed.** A mirror still kept a left job that had run, since it had been down, or the worker had stopped at
once. While the worker was off, `rotate-key` was refused.

**Cause.** A mirror says only whether it keeps any item of the user, and cannot read which jobs that holds.

**Fix.** Open. Starting the worker clears it. Going by a majority would mend only the first case, and would lose a left
job once one of its two copies is gone. Undoing the check would lose what other machines have left. The mirror would
have to name its items, and the home to save those that it made. It is expected to fail.

**Test.** `testing/regressions/client/finished-left-job-blocks-rotate-key.py`.

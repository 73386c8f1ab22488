# A restore during a pass over a polled folder was never seen

**Found by** a model that tested the fixes to the runner and clocks.

**How it showed.** A job succeeded with a line missing. Without the script's pause, 1 restore of 10 went unseen, beside six busy logs.

**Cause.** `Polling::poll` kept the latest time of change that it met in a folder. A neighbour that was written during the pass lifted that above the restore's.

**Fix.** The mark is the disk's time from before the pass, so the next pass finds all that changed during this one.

**Test.** `testing/regressions/runner/a-restore-during-a-pass-over-a-polled-folder-is-never-seen.py`.

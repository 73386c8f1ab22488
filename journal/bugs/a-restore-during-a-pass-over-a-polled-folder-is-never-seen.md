# A restore during a pass over a polled folder is never seen

**Open.** Found by a model that tested the fixes to the runner and clocks.

**How it shows.** A job succeeds with a line missing. Without the script's pause, 1 restore of 10 went unseen, beside six busy logs.

**Cause.** `Polling::poll` keeps the latest time of change that it met in a folder. A neighbour that is written during the pass lifts that above the restore's.

**Towards a fix.** The mark must be no later than the pass's start, by the disk's clock. Nothing was built, for lack of time.

**Test.** `testing/regressions/runner/a-restore-during-a-pass-over-a-polled-folder-is-never-seen.py` is expected to fail.

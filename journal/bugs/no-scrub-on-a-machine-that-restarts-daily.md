# A machine that restarted daily never scrubbed its blobs

**Found by** a model that tested results.

**How it showed.** Rot in a worker's copy stayed for six days, and the result went with the mirror's disk.

**Cause.** The scrub slept for a day after each start, and kept no record.

**Fix.** The file `scrub` among the blobs has the time and place of the last pass. It is looked at every 10 minutes.

**Cost.** One new file. The first pass begins 10 minutes after the upgrade. A blob that a restart interrupts is read
from its start.

**Tests.** `a_pass_is_due_by_the_last_one_and_not_by_the_start`, and
`testing/regressions/results/no-scrub-on-a-machine-that-restarts-daily.py`.

# The upgrade failed the queue of a worker that had once left a fleet

- **Found by.** A model that tested the operator's tools.
- **How it showed.** After the upgrade from 0.3.0, a reagent that was accepted long after the leaving failed unstarted.
- **Cause.** That release did not record the leaving, and the upgrade dated it now.
- **Fix.** It is dated by the first record of the settings that has the present `fleet` line, or lack of one.
- **Tests.** `operator/the-upgrade-fails-the-queue-of-a-worker-that-once-left-a-fleet.py`.
- **Cost.** If compaction has carried that record past a queued reagent, that one still fails unstarted, which is the safe side.

# A job was left for a worker that the fleet had removed

**Found by** a model that tested a facility's daily use.

**How it showed.** `--leave` exited with 0, and the reagent was then barred from the other instrument.

**Cause.** Nothing compared a request's worker with the roster.

**Fix.** A request is not left for a worker that is off and that the home's roster shows as removed. A home that has not read the
roster since cannot know, any more than one whose job was left just before the removal.

**Test.** `testing/regressions/facility/a-job-is-left-for-a-worker-that-the-fleet-has-removed.py`.

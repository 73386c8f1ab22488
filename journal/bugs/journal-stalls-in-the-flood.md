# A journal stalls for over a second in the flood (open)

**Found by** the developers. A model that timed the fixes of 0.4.0 found it worse.

**How it shows.** `sealrun-lab flood --crash-hot --history 30000` failed one run of three in 0.3.0, and all three since,
with stalls of 1.5 to 2.0 s. [The figures](../what-the-fixes-cost.md) have the rest.

**Cause.** Not traced. Processor time for each job rose 1.8 times, nearly all in workers and tasks. That fits the
[new folders for every job](../a-workspace-for-each-job.md), whose creation and removal share the file system's journal
with the workers' syncs. That fix stays, since without it one job's file could end up in another's signed result.

**Open.** Trace a stall first. [Earlier traces](../stall-after-an-outage.md) show how.

**Test.** `testing/regressions/core/journal-stalls-in-the-flood.py`, which is expected to fail. It needs the whole machine,
so CI counts it as skipped.

# A step fetched its source's whole copy into a running reagent's room

**Found by** a model that tested [the allowance for copies](../room-for-a-workers-own-copy.md).

**How it showed.** A result's copy did not fit, and rightly waited. A step on that worker took one file of 1 MB from it. The worker fetched all the rest, and a reagent met a full disk.

**Cause.** An unpacking waited for every blob of its payload, and fetched those with no allowance. That is right for a job's own inputs, which are owed their room.

**Fix.** A step waits only for the pieces that it reads, and fetches no others. While any copy waits or is being made, its promise includes those pieces.

**Cost.** In that time a step needs twice the room for the files that it takes from its own worker.

**Test.** `testing/regressions/data/a-step-fetches-its-sources-copy-into-a-running-reagents-room.py`.

# A node that missed an expiry withholds the all-clear

**Found by** a model that tested results.

**How it showed.** A node returned with a result that had expired meanwhile. It counted that as short until the worker ran again.

**Cause.** The others would not copy a blob whose list of readers was older than their logs.

**Fix.** Mirrors copy every blob that has no tombstone. Readers are still refused by the list's age, and the worker drops strays when it
returns.

**Test.** `testing/regressions/results/a-node-that-missed-an-expiry-withholds-the-all-clear.py`.

**Cost.** An expired result can take room on a second mirror until its worker runs.

# Spare copies take the room of repairs

**Found by** a model that repeated the regression scripts under load.

**How it showed.** A host replaced the disk of a mirror that was at its `--result-quota`. Some results then stayed short of copies, although all of them had fitted before.

**Cause.** The empty mirror fetched spare copies of other results while it was less than half full. A spare copy never gives way, so the last repairs found no room.
Fetches that began together did not count each other either, so spare copies could fill the whole quota, and a new result then found no room.
A result is due a spare copy only after 5 to 10 s, so the script met this only when it ran slowly.

**Fix.** The worker orders no spare copy while a result that can be repaired is short of copies. A mirror's survey plans none from a page on which a result is short.
A mirror counts the fetches that have begun towards its half. With only the first two changes, 9 of 48 runs still failed.

**What remains.** A spare copy that exists already still does not give way. While a repair waits for room, the worker orders no new spare copies.

**Test.** The second case of `new-disk-at-the-quota-starts-a-reagent-that-cannot-be-stored.py`. It failed in five of eight runs before the fix.

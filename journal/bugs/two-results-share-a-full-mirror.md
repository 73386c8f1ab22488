# Two results shared a full mirror, and neither ended

**How it showed.** Two workers each wrote 200 MB to one mirror with a disk of 330 MB. Neither had an outcome, so nobody could delete one.
An institute's quota did the same.

**Cause.** A mirror promises room for each segment, and not for a whole result. Only one worker's own results took turns.

**Fix.** Each mirror keeps [a line of the waiting workers](../../docs/spec/trees.md#turns-on-full-mirrors), and the others give way to the one that lacks least.
A result that could not fit anyway gets no rank, or it would hold up one that can.

That alone failed in half of the runs. On a disk of under 1.3 GB, blobs could take the 64 MiB below which journals stop, and no blob is
dropped without a commit. They now leave that room on any disk.

**Rejected on paper.** Room cannot be promised for a whole result, since most of it leaves before its size is known. A worker that gave up
its segments after any long refusal would need no message, but would lose a day's upload when nobody else was waiting.

**Cost.** What was given up crosses its line again. A worker that lies about its need can cause that too, but only to workers that already wait for room.

**Tests.** `testing/regressions/segments/two-results-share-a-full-mirror.py`.

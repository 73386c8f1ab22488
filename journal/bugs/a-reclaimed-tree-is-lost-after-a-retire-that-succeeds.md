# `relay reclaim` deleted blobs that their worker could not send again

**Found by** a model that followed the operator's guides.

**How it showed.** A worker was stopped just after a run that had deleted a scratch file. It was reclaimed without `--wipe`, and came back with its disk. The result could
never be fetched from its mirrors. Likewise, a pool's accepted job failed after a reclaim, since its inputs were gone.

**Cause.** A reclaim took every blob for a spare copy. A pool has no copy of its inputs. A worker has none of a piece with any dead bytes until it has fetched that.

The tree's mirrors did nothing wrong. They got all that the worker had, which was 128 and 24 pieces of two segments. But the live file ended 24.6 pieces into the second. Chunks start at
multiples of 4 KiB, so its last bytes shared a piece with the scratch file's first. No file could make that piece, and the folder was deleted since two holders had it.

**Fix.** A worker's policy says while it *has sole copies*: from a tree's record until its own copy is whole, while any blob is to come back, and always for a pool.
A reclaim passes over such a worker unless it wipes. [The proof for `retire`](retire-succeeds-while-a-rebuilt-workers-results-are-only-on-its-old-mirrors.md) was mended too.

A mark on each blob would free more. But copies that mirrors make among themselves would have to carry it, while the policy reaches every member with the journal.

**Cost.** Two more policies in the journal for a large result. A vanished pool's room, or that of a worker which vanished with a copy unfinished, takes `--wipe`.
Mirrors of 0.6.0 skip the field.

**Tests.** `a_reclaim_spares_a_tree_until_its_worker_has_all_of_it`. In `testing/regressions/operator`: `a-reclaimed-tree-is-lost-after-a-retire-that-succeeds.py` and
`reclaim-fails-a-pools-queue-although-its-host-returns.py`.

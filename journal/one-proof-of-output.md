# One proof that the output was read whole

**Problem.** A large result leaves as one blob or as a [tree](segments.md). The two paths were written apart, and only the blob's got the later fixes.
When they were merged, nearly every test passed, and yet [a tree succeeded with 20 MB of zeros](bugs/a-tree-skips-the-rules-of-a-blob.md).

**Decision.** `ReadWhole<T>` holds what was made from a job's files. Its only constructor asks the disk about [failed writes](dropped-writes.md),
and an outcome takes a folder's payload only in that form. A third path would not compile without asking.

| Option | Verdict |
|---|---|
| Add the question to the tree's hashing. | It mends the script, but the next path could forget it again. |
| Ask in the state machine, as one more disk operation. | Not built. Each job with files would wait for another thread. |
| Make every large result a tree, and delete the blob's path. | Not possible. Release 0.5.0 reads only blobs, and only a blob can be sealed in place. |

## After a failed sync

A tree syncs its folder before it gives up a segment, since the folder must then be able to make that again. Linux counts a page that it could
not write as clean, so a second sync succeeds and proves nothing.

| Option | Verdict |
|---|---|
| Interrupt the job. | Not built. `syncfs` also fails for a neighbour's file, and each chunk is checked against its hash anyway. |
| Drop the files from memory, and hash them again. | Not built. It destroys what may be the last sound copy. |
| **Go on, and never rely on that folder.** | Chosen. The result then gives no room on full mirrors to another. |

The failure is not recorded, so a restarted worker syncs again and believes it. A chunk that then turns out lost interrupts the job.

## Who gets a tree

A request says whether it takes trees, since the worker cannot know who will read an outcome. Release 0.5.0 refuses a field that it does not know,
so a client sets this one only if the card says that the worker knows trees.

## Testing both paths

Most scripts about output have small results, and the large ones now became trees. So `run.py --results trees` makes a tree of every folder,
and `--results blobs` makes none. The worker reads that from `SEALRUN_TEST_RESULTS`.

We ran the scripts of `results/` and `runner/` with trees. 203 passed, and the four that failed need a small result or one blob for their set-up.

# One log for all of a mirror's workers

**The problem.** A mirror syncs for thousands of workers, and this disk gives about 20,000 syncs a second in all, at 8 ms each
once 200 files are syncing. It must also never vote as if it remembered something that it has lost.

**One shared log**, so that one sync covers everybody. A file for each worker was not built: the disk's figures rule it out.
The price is cleaning, since one quiet worker pins every segment. Workers trim their oldest entries first, so most segments die
unaided, and copying starts only when dead bytes outweigh live ones.

**Torn or damaged?** A bad last record may be an unconfirmed write or a confirmed vote, and a checksum cannot tell which.

| Option | Why not |
|---|---|
| A "synced up to here" record in the log | Whatever zeroes or cuts the tail takes that record too |
| A mark in a file of its own | A second `fdatasync` for every group |
| **A mark in the segment's header** | Chosen: it rides on the next sync of the same file |

The first version let the mark point at the start of a segment that had no header yet. The property test emptied that file, and
the mirror came back with confirmed entries missing and no complaint. Now a segment's header is written as the previous one
closes, and both get the mark.

**Restart** reads a checkpoint of the index, 8 bytes an entry, and the log after it. Older segments are then not read at a start,
so a slow scrub finds their damage instead.

**The page cache was the bottleneck**, where the guess had been hashing and copying. With 200 workers sending 4 to 200 KiB,
`perf` put 47% of all samples in the kernel's allocating and zeroing of fresh pages, 6% in BLAKE3 and 3% in copies. Evicting what
is synced lets the kernel reuse the same pages. In alternate runs of 2 s on a busy machine:

| | MB/s | p99 of a reply | Reopening |
|---|---|---|---|
| Cached (933557f) | 818, 518, 559; earlier 273 and 218 | 70 to 105 ms; earlier 203 and 127 | 0.1 s |
| Evicted (2b027e0) | 736, 834, 859 | 46 to 59 ms | 0.1 to 1.0 s |

**Zeroing ahead** of a trickle of appends spares each sync the file's new length. A plain write and sync of 16 KiB took 0.13 ms
that way and 0.42 ms without. In the mirror, on a machine too busy to trust, the medians were 4.3, 2.3 and 1.0 ms with it and 4.3,
3.9 and 9.8 ms without (`runway_bytes = 0`). It stops under load, where it would double the writing.

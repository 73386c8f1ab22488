# Small results stay in place

## The problem

Compaction appended each uncollected result again once a week, and trimmed only when it had copied them all. An idle
worker with 650 results of 90 KB on a disk of 100 MiB filled that disk on day 8, and `delete` then failed, because it
needs a commit too. Every copy went to the mirrors as well, whose own cleaner copied live entries out of old segments.
A deleted small result stayed on four disks for up to a week, and the worker still sent it.

## Options

| Design | Why not |
|---|---|
| Trim after each few copies | It bounds the room, but still sends every result to three mirrors each week, and erases nothing. |
| A store of its own, as for blobs | A second sync and acknowledgement for each small job, and a second repair protocol. |
| Results beside the log, found by an index | A mirror would hold some 50 bytes of memory for each of a week's 14 million results. |
| **An entry names its results, and whoever holds the entry holds them** | Chosen. |

These were compared on paper, and only the last was built. It adds no protocol for copying: a new member, a mirror that
was away and a rebuilt worker get each result with the newest entry that names it. A mirror's memory holds only the
exceptions, which are results that were named again or erased.

## What each part is for

- **Digests in the entry.** The seal covered the result's bytes, so they could not go before the entry did.
- **Tombstones.** A rebuilt worker must be able to tell "released" from a mirror that withholds a result. The tombstone
  is written into the cell and synced before the hole is punched, since otherwise a crash leaves what looks like damage.
- **Releases in an entry of their own**, after the deletion's commit. Mirrors do not know what is committed, and a
  release in the deletion's own entry would erase a result whose deletion a new term can still take back.
- **A summary in place of the outcome.** The record of a small result has the outcome's summary, from which its key is
  derived. That takes about the room of the stored key, and spares a restart from opening every result.
- **Trims in steps of 64 KiB.** Requests are still copied, and can have 96 KiB of inputs each.
- **Holes on the mirror.** They replace the cleaner's copying. The price is that a small record that outlives its
  neighbours pins up to two blocks.
- **An overdraft.** A full mirror takes the entries that lead up to a deletion or a trim, and has a file of filler to
  pay for them.

## A wrong first plan

Results that 0.2.0 wrote lie under their entry's seal, and so are copied once. Copying each with its job's first record
would have doubled them all again, since a sheet's jobs are accepted in a few entries and end in many. The carried job
now points back at the old entry, and the copy waits until compaction reaches that.

## What tests found

The simulator's runs with full disks found two faults by themselves. A worker that lost power in a compaction copied
its last entries back from a mirror with every result that they named. And a power cut could keep a tombstone and lose
its release, so that the bytes stayed on every disk. A test on the folders of 0.2.0 found that moving an old result in
the same entry as its job's first carry stopped the worker.

## Files that never got shorter

F2 failed at ae91080: the worker's files grew by about 135 KiB for each uncollected result of 4 KiB. The guess was that a result pins dead blocks. It pins
its whole file. One job in 21 has a key there, so no segment was ever deleted, and the lab adds up lengths, which holes do not shorten.

| Option | Why not |
|---|---|
| Have the lab count blocks | The length does harm. A worker's start reads every file whole, a plain copy writes the holes out, and some file systems have none. |
| Append the result again | It crosses the network, needs room before it frees any, and lands among new entries, where it pins the next file. |
| `FALLOC_FL_COLLAPSE_RANGE` | Only ext4 and XFS have it, and no crash-safe step can move the offsets with it. |
| **Replace a file that has only results left by those results** | Chosen. Each disk decides alone, and a table in the file keeps every offset valid. |

That copies results, which compaction otherwise never does. But nothing waits for it: without room the file gets holes as before. It is done only when the
results take a quarter of the file or less, so the copies come to at most a third of what was written. A mirror's segment that still has any worker's
entry is left as it is.

| MiB, highest in each half of 90 days | Worker | Mirror |
|---|---|---|
| 0.2.0 | 111, 137 | 344, 385 |
| Holes only | 543, 1,110 | 768, 1,544 |
| With shrinking | 110, 135 | 316, 320 |

A quarter of the simulator's runs with uncollected results now scatter tiny ones among large ones that expire, and bound the lengths of every disk's files.
It catches a worker or a mirror that does not shrink, and a shrinking that drops a result.

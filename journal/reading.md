# One reader for blobs and trees

## The problem

The client's download, its logs, the worker's unpacking and a step's sources each read a blob in their own way. [Trees](segments.md)
would have doubled all four. They also bring up to 4,096 segments for one result, of which the first 64 have 4 MiB.

All four now use [one reader](../crates/transfer/src/reading/mod.rs). It sees any payload as *parts*, each with a hash, a place among
the pieces and an offset in the archive. So `fetch --only` and resuming work on results of every release.

## What changed from the design

The rejected options were reasoned about, and not built.

| The design | What was built | Why |
|---|---|---|
| Four downloads at a time, one for each segment | One download, whose pieces are numbered through all segments | Each download begins with a window of 2 MiB, so small segments would never fill a long line. |
| A step pulls with its user's permit | The lender's pass signs the root of a hash tree of the IDs | A permit names a job, and a mirror cannot tell a blob's job. It would have opened every blob that the user may read. A pass for each segment would take 262 KB. |
| Rows are sorted into scratch files | They stay in memory, at 88 bytes each | A million files take 289 MiB in all. |
| A chunk is opened whole | Each piece is decrypted and written at once, and BLAKE3 subtrees are joined later | A lost piece would hold up 4 MiB, and a kill would lose it. |
| Early segments replace previews | Both are kept sealed in one hidden folder | A full disk still makes one large blob. A preview that is sealed again under another key is now pulled again. |

## Figures

`bench/results.py` runs three nodes, a worker and a client on one machine and one disk, and checks every byte. rsync makes one hop with
no encryption, and ends with a sync. *Before* is ddc48bfc. The first two columns come from an idle machine with 32 cores. Three
alternating runs were planned, but a trial of 16 GB used up its 78 GB of disk, so each cell shows all the runs that ended. The third is
one run on a shared machine, with a lightly optimised build, except for its *before*.

| Seconds | 1 GB, loopback | 4 GB, loopback | 120 MB, written at 60% of 10 MB/s, 40 ms |
|---|---|---|---|
| From the task's stop to the folder, before | 3.43, 2.75 | 17.7, 15.0 | 15.5 |
| The same, now | 3.62, 3.46 | 20.3 | **2.07** |
| The same with rsync in a loop | | | 0.68 |
| `fetch`, before | 1.22, 1.06 | 4.14, 5.23 | 12.4 |
| `fetch`, now | 1.19, 1.24 | 4.94 | 12.4 |
| The same in Python | 1.42, 1.34 | 4.83 | 12.5 |
| rsync | 1.11, 1.27 | 4.05 | 12.4 |
| `--only` a file of 108 kB; in Python | 0.02; 0.13 | 0.02; 0.12 | 0.42; 0.49 |
| Peak MiB of the client, worker and a node | 59, 126, 127 | 69, 114, 110 | 54, 85, 45 |

**A task that writes faster than the disk can copy gains nothing, and lost up to a third.** Early segments are written once more.

| Small files, in one run on the shared machine | From the stop | `fetch` | rsync | `--only` | MiB of the client, worker |
|---|---|---|---|---|---|
| 200,000 of 1 kB, on ext4 | 33.6 s | 17.4 s | 15.8 s | 0.04 s | 124, 118 |
| A million of 100 bytes, on tmpfs | 77.9 s | 39.7 s | | 0.03 s | 289, 433 |

## Using up early segments

A timeline of the folders' sizes showed the worst gap: early segments became files at 260 MB/s, where a plain fetch reached 1,100. Six
threads did that work, and the disk's limiter takes five callers for many transfers, which must leave gaps. Samples of the threads
showed them asleep.

| Wait for 4 GB, in one run each | Seconds |
|---|---|
| Six threads | 24.5 |
| Two threads, as built | 20.3 |
| Two, deleting no segment until the end | 25.2 |

Deleting was the other suspect, since the disk discards freed blocks. Single runs vary by 3 s, so the gain is likely and not proved.
With two to four threads the shared machine still reached only 400 to 700 MB/s.

## What is open

- Only two sizes were timed on an idle machine, and the wait grew 5.7 times for 4 times the bytes. Anything larger is extrapolated.
- `status` of a finished tree reads its whole manifest, which took 1.5 s for a million files on loopback.
- A step keeps what it borrows in one sparse file as long as the whole source, and a restart scans its holes too.
- A step still waits while its source's worker is off. A client that has the outcome could seal it for the step's worker, with a
  pass of its own for the root. Mirrors would need no change, and would still judge each pull. It must not be in the request unsealed,
  since colleagues may read that.

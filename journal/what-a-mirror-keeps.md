# What a mirror keeps

## The problem
A mirror that was short of room dropped collected results within their 7 days. It dropped any blob after 30 days without its worker, and any
log after 90. Each left a result on one disk, and a script that then wiped the worker lost it. The blob store was outside the simulator,
because it was written against real files, threads and tokio.

## Choices
- **A second disk trait, `Folder`.** `Disk` is for one thread, and syncs a whole folder at once. Twelve writers sync blobs one by one, and
  putting them behind `Disk` was not tried. With `Folder` the same store runs on threads and in the simulator. A 2 GiB result on three nodes took
  20.0 and 18.6 s, against 27.9 and 19.9 s for 0.2.0, on a machine with a load average near 100. That shows no slowdown, and no more.
- **Short pieces in the simulator.** Each is really sealed, and holds its chunk's hash. Its files are sparse.
- **A partial file is as long as its blob**, which is how a promise of room survives a restart. `fallocate` would also keep other programs
  out of that room, but promises nothing on a file system that copies on write.
- **The worker lists its blobs.** Age had also cleared away those whose drop was lost.
- **`reclaim` needs the code of what it showed.** With a plain `--yes`, a worker that had come back or newly fallen silent would go unseen.
- **A failed sync renames the store.** A marker file would need room, and deleting it would bring back the old identity.
- **The alert for interrupted jobs compares terms.** `increase()` needs a sample from before the restart, and cannot tell 1 from a new 1.

## What the simulator found
The drops were removed before the store was in the simulator, so it did not find them by itself. Each is now a mutant that it catches. The
one that evicts for room survived 1,500 seeds, until a story filled the mirrors under running jobs. It found two faults that nobody knew of:

- A deletion that failed was confirmed, and its room counted as free.
- When three members shrank to one, the report that the three held every result was taken to cover the last. With two holders it may have
  had nothing, and both holders were retired. Three seeds in 4,000 showed it.

Reading the code showed that a former member was retired after 6 hours, even if the results had not moved.

## Medium blobs
Pieces from a far worker come further apart than the 5 ms that a writer waits, so most got a sync and a report of their own. An order now says
that more follow, and the mirror waits for the last. These are single runs of a debug build, for 200 results of 420 KB at 100 Mbit/s and 40 ms.

| | Before | After |
|---|---|---|
| Syncs of the file, for each copy | 2.92 | 1.00 |
| Syncs of the folder | 1.00 | 1.00 |
| The nodes' CPU for each job | 21.2 ms | 19.4 ms |
| All bytes to the worker, for each job | 2,508 | 1,923 |

## Small inputs
At 100 ms, jobs with uploaded inputs ran at 24 a second, because none could start ahead of its slot. Those with up to 2 MiB now may. These
are single runs of release builds, some commits apart.

| Sheet | Inputs against results: before | After |
|---|---|---|
| 300 of 130 KB | 14.0 s against 2.7, or 5.2 times | 5.7 s against 3.3, or 1.8 times |
| 200 of 700 KB | 10.6 s against 3.1, or 3.5 times | 5.9 s against 3.1, or 1.9 times |

At 4fb2f22, on three nodes with TLS and a busy machine, three runs each gave 1.9 to 2.2 times for the first sheet and 2.1 to 2.4 for the second.
In a debug build at a load average of 110, one sheet of 300 results took 22.5 s. Ten more took 4.4 to 5.0 s, and the cause is not known.

## A stalled line
On separate machines a download at a 2 s round trip had received 1.053 bytes for each byte. On loopback, `sealrun-lab transfer --rtt-ms 2000`
gave 1.015, so delay alone is not the cause. Its proxy never stalls, as TCP does after a loss, and a stall made every source look dead. A
source now loses its pieces only once another has answered. In virtual time, with a stall of 10 s each minute:

| Round trip, and rate | Pieces of 16,384 that came twice: before | After |
|---|---|---|
| 40 ms, 20 MB/s | 231 | 0 |
| 2 s, 20 MB/s | 88 | 0 |
| 2 s, 500 MB/s | 139 | 0 |

That explains 1.4% at most. The run on separate machines has not been repeated.
With two holders, `sealrun-lab transfer --rtt-ms 2000 --downloads 0` received 1.013 bytes for each of 2 GiB, in one run on loopback and in memory. That loses
1% of messages, and no TCP packets, so it does not settle the figure from separate machines.

# Early segments have no copy on the worker's disk

## The problem

Sealed copies of early output lay on the disk that their task was still filling. They gave way at the worker's next look, but an instrument
can take its room in one call, or while the worker is off. So [a run that fitted under 0.4.0 could fail](bugs/early-copies-take-needed-room.md).

## The options

| Option | What came of it |
|---|---|
| Copies take half of the spare room. | Built. 900 MB did not fit on 1,000 MiB. |
| They take a sixteenth. | Built. A run that left 16 MB of 1,500 MiB free still failed. |
| Segments wait in memory. | Not built. A segment of a large run has up to 2 GiB, and a tree has no room for more of them. |
| The worker keeps the files open. | Not built. A deleted file would keep its blocks, which is the same bug. |
| Pieces are sealed as they are sent. | Chosen. The disk has only the tables, with about 50 bytes for each chunk. |

The last had been rejected on paper, since a chunk that changes before it has left spoils its whole segment. That costs only time, and two
things make it rare. A renamed file is found by its inode. And up to 64 MiB of chunks wait in memory, small files first, since a status
file that is replaced every few seconds would otherwise spoil every large segment.

## What it costs

- Everything that left early is sealed a second time, to become the worker's copy. With two holders that follows the outcome. With one it
  comes first, since that copy is then the second.
- A segment with dead bytes used to come back down the line whole. That would now have been most segments, so only the pieces with such bytes do.
- If every holder loses an early segment, or the only mirror does, its bytes are cut and sent anew.
- A worker that is killed between the outcome and the end of the second sealing gets the rest of its copies from the mirrors.
- Large scratch files that live for less time than a segment takes to send can spoil many. Cutting then pauses at the usual limit on waste.

These are the seconds from the task's stop to the verified folder, by `bench/results.py`. The builds took turns, on a machine that other work kept
at a load of 100 to 200. The second also has the mirrors [read early segments again](bugs/damaged-early-segments-are-signed-for.md), which was not
timed by itself.

| Result | Mirrors | Copies take a sixteenth | No copies |
|---|---|---|---|
| 120 MB at 60% of 10 MB/s, with 40 ms | 3 | 2.6, 2.6, 2.2 | 2.5, 2.5, 2.4 |
| The same | 1 | 3.4, 2.2, 2.4 | 2.4, 2.2, 2.3 |
| 500 MB, written at once | 3 | 4.5, 6.6, 7.4 | 11.0, 9.7, 5.5 |
| The same | 1 | 3.9, 3.6, 5.5 | 4.2, 4.5, 5.6 |

A paced run costs nothing that shows. One that is written at once seems slower. Here all parties share one disk, so the second sealing and reading
probably compete with the download. The worker's peak of memory rose by 10 to 30 MiB for the paced run, and by up to 67 MiB for the other.

# Large bodies in a home

## The problem
An input or a result of up to 96 KiB lies inside its signed request or outcome. The client kept all of those
[in memory](bugs/sheet-needs-400-kib-a-row.md) while a sheet ran, and [on disk](bugs/a-home-grows-without-bound.md) for good.

## Where a body lies
| Option | Outcome |
|---|---|
| A file for each, as first planned | It must be synced before its record, so each result costs a sync where now none does. Unsynced, an outcome could outlast its result in a power cut. A tool that copies a home can also bring one without the other. Not built. |
| One file of bodies for each segment | Fewer syncs, but the same two files to keep in step, and one result that was only shown would pin the rest. Not built. |
| Bodies stay in their records | Built. Nothing changes about what is durable when. |

Once a body of over 4 KiB is in a segment, the book keeps only its place and digest. A read that fails is an error, or delays a send. A first
draft left an unreadable request out of a roll, which would have let a job without a key be submitted again.

Peak memory of a sheet of 1,000 rows with 90 kB each:

| | Inputs | Results |
|---|---|---|
| Before | 400 MiB | 316 MiB |
| Read on demand, with 4 MiB of inputs on their way into the outbox | 113 MiB | 37 MiB |
| With 2 MiB | 86 MiB | |
| With eight rows | 55 to 58 MiB | 35 to 36 MiB |

The peak rose with the number of threads, each of which has a heap of its own.

## What goes
Thirty days after a result was saved in a folder, a closing client writes its segments again without the result's contents. The listing,
the signature and the digest stay. With the saved folder those give the signed bytes back, so `proof`, `verify` and a repeated `--out` still work.

The segment keeps its name. Under a new one, a tool could copy the deletion first, and the other machine would forget requests meanwhile.
Only a segment that its writer has left is touched, since any other may be part of a longer file. So the last segment of each boot, usually
under 256 KiB, stays whole, and so does all that earlier releases saved, which has no date.

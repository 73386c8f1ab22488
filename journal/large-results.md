# Moving large results

All runs were on one guest with 32 vCPUs and one disk, at a load average of 100 to 300 from unrelated work. Small
differences below are noise; each figure is one run. Current figures are in `docs/transfers.md`.

## Shape

- **The piece is the unit, not the chunk.** At 1% loss, 28% of 4 MiB chunks lack a piece for a round trip or two, and
  assembling them would hold tens of MiB for each transfer. A 128 KiB piece is a whole subtree of its chunk's BLAKE3
  tree, so the receiver keeps 32 bytes of it and writes the rest at once. On disk each piece has its own checksummed
  slot, which costs 3.1% of space and needs no index.
- **No record of progress.** A resumed download hashes its partial files. That costs one read of them, and no crash can
  leave a record that disagrees with the data.
- **An upload is a pull by the worker**, so downloads, uploads and repairs are one machine.
- **The window follows delay.** One that halved on loss would stay near 12 pieces at 1%, about 40 MB/s at 40 ms (worked
  out, not built). Under loss this one kept 80% to 107% of the loss-free rate in six runs.
- An inline result of 4 KiB takes 0.15 µs to pack and 0.30 µs to read (a loop of a million).

## Page cache or direct I/O

`dd` wrote 1 GiB at 266 MB/s through the cache and at 1,700 MB/s directly, so the first version was direct everywhere.
That guess was half wrong: the disk serves reads and writes from one budget, and the worker and the mirrors each read
back what they had just written. From the task's exit to the verified file, in MB/s:

| | 1 GB | 2 GB |
|---|---|---|
| Direct everywhere (892d3a0) | 165, 135 | 141 |
| Cached everywhere (a local switch) | 192, 172 | |
| Cached and synced in batches on servers, direct on clients (2cf34d5, kept) | | 195, 176 |

Scans and scrubs stay direct, since they must see the disk itself. The window's allowance for queueing mattered little:
10 ms gave 137 and 134, 25 ms (kept) 144 and 145, and 50 ms 152 and 140.

## Small jobs beside ten downloads

A probe of 4 KiB syncs took a median of 21 ms beside 16 direct writers and 1.3 ms beside one: a sync waits behind all that
is queued. Transfers now leave gaps while their process's journal syncs are slow.

| | Median, quiet → beside | p99 | Downloads |
|---|---|---|---|
| No pacing (4d8d637), 1 GiB | 13 → 3,574 ms | 416 → 6,228 ms | 416 MB/s |
| Pacing, direct reads (80fe37a), 1 GiB | 11 → 13 ms | 29 → 579 ms | 72 MB/s |
| Pacing, cached reads (2cf34d5, kept), 2 GiB | 8.0 → 16.3 ms | 25 → 44 ms | 752 MB/s |
| The same, charging each read at least 0.5 ms, 1 GiB | 8.6 → 16.6 ms | 34 → 42 ms | 109 MB/s |

The last row passes the limit of twice, and the kept one misses it by 2%, but only because their quiet medians differ. It
bought nothing for a seventh of the rate. Pacing cannot tell slow syncs that it causes from those that it does not, so on
an overloaded disk it slows transfers for little gain.

## Bugs, and how they were found

| Symptom | Cause | Fix |
|---|---|---|
| `sealrun-lab transfer`: a client with ten downloads held 268 MiB | Probably the allocator: pieces were allocated on whichever of 32 threads read the socket | The bulk link has one thread; 70 MiB |
| The same: 1.05 times the size was received | First guess, chunks left unfinished by a kill: resuming by the piece gave only 1.048. A log of repeats showed that each replayed pull was answered in full, and that pieces overtaken by 20 ms were called lost after 10 | Sources ignore repeated pulls, and the wait is 30 ms; 1.012 to 1.018 |
| Two downloads into one folder, on two cores: verification failed in one run of six | It counted the other's partial folder as an added file | It ignores that folder |
| A 256 MiB download on a busy disk received up to 1.085 times its size, in 4 runs of 12 | Pieces that had arrived during a stall of the disk died with the client | A transfer has at most a fortieth of its blob under way; 1.010 to 1.032 in 12 runs |

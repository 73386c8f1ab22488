# What format 6's fixes cost

ddc48bfc and 82b81526 ran in turn, three times each, on an otherwise idle machine with 32 AMD EPYC vCPUs. Both were built with the
`ci` profile. Some fixes came after 82b81526, and no fix was timed alone.

| `sealrun-lab …` | Measure | ddc48bfc | 82b81526 |
|---|---|---|---|
| `bench --nodes 3 --jobs 30000` | Jobs a second | 4,005, 3,544, 3,439 | 2,960, 2,749, 2,593 |
| | Results at p99 | 7.4, 8.3, 8.6 s | 10.0, 10.8, 11.4 s |
| | Receipts at p99 | 2.3, 2.0, 2.1 s | 2.9, 2.6, 2.4 s |
| | Workers' CPU for 1,000 jobs | 2.2, 2.8, 3.0 s | 3.6, 4.1, 4.5 s |
| | Clients' CPU for 1,000 jobs | 2.0, 2.1, 2.0 s | 2.9, 3.0, 3.1 s |
| `object --mb 500 --untimed` | From the task's exit to the file | 298, 355, 374 MB/s | 354, 373, 384 MB/s |
| | Its download alone | 837, 821, 797 MB/s | 756, 725, 902 MB/s |

Trivial jobs run at 0.78 of their former rate, by the medians. A large result shows no change beyond the noise.

Later fixes were timed in the same way. The 30,000 jobs took 9.3 and 7.1 s at 03744e01, whose third run passed our limit of 70 s for the whole
command, and 7.7, 7.0 and 7.5 s at a41b4911. Those jobs have no `require_key`, so a reagent's new syncs are not in these figures.

## The flood, and a large result

ddc48bfc and eaffa2f2 ran in turn in the same way. After eaffa2f2 came two refusals, one undone fix, and a comparison of inodes. The host withheld
426 vCPU-seconds from eaffa2f2's second run, and 8 to 79 from the others. **All six floods failed** the limit of 1,000 ms, and eaffa2f2's test is the stricter.

| `sealrun-lab …` | Measure | ddc48bfc | eaffa2f2 |
|---|---|---|---|
| `flood --crash-hot --history 30000` | Longest stall, ms | 1,460, 1,692, 1,942 | 1,440, 1,864, 1,887 |
| | A job's end at p99, s | 78, 88, 81 | 76, 97, 71 |
| | A newcomer's receipt at p99, s | 7.8, 12.1, 20.6 | 7.1, 6.5, 10.3 |
| | A node's peak memory, MiB | 102, 113, 107 | 194, 189, 191 |
| | A process of clients' peak memory, MiB | 135, 134, 140 | 286, 318, 289 |
| `object --mb 500 --untimed` | From the task's exit to the file, MB/s | 306, 372, 304 | 317, 322, 259 |
| | Its download alone, MB/s | 765, 886, 823 | 780, 791, 722 |

Only memory has changed beyond the noise.

## Not timed

Each bug's page has its own cost. These are the widest.

- A large result lies on the worker's disk twice until it is stored, if there is room. Otherwise sealing waits for the mirrors.
- A job with files that runs for over 5 s syncs its disk, and any write that this disk drops meanwhile interrupts it.
- A home's synced write takes a rename and one more flush.
- `worker retire` and `stop --wait` last until the mirrors have read their copies.
- After most of its mirrors were lost or restored, a worker holds every keyed job for its owner, and not only reagents.
- A mirror surveys a busy worker's small results every 10 s, and a shim that polls spends up to a tenth of its time on that.
- A home's outbox has an extended attribute, and its old files are dated ten years ahead.
- After its own disk may have gone back, a coordinator waits for every administrator.
- A lab's own mirrors serve a fleet's people only while most of the relay's nodes answer.
- Workers' folders, mirrors' folders and homes become format 6. It was not read for a release first, so there is no way back to
  ddc48bfc, and all machines of one home must upgrade together. The wire gained only optional fields.

Format 6 departs from the rule that a stored format is read one release before it is written, since its fixes could not wait.
So there is no way back to an earlier release once a folder has been opened.

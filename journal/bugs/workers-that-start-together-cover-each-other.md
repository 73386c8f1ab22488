# Workers that start together cover each other one by one

**Found by** counting shims' mounts, while tracing [why a flood's jobs had become dearer](../the-run-folder.md#the-cost-in-a-flood) since 0.4.0.

**The cause.** A folder that holds only workers, 16 or more, gets one cover in the sandbox. A worker decides that at its start, and did so by
listing the folder twice and comparing the counts. Its neighbours were making their run folders just then, so the counts differed, or a new run folder
had no marker yet. Each of its shims then mounted a cover on every neighbour. Before a job, up to once a second, it read that whole table of mounts and made
two calls for each folder, which is 2,000 among 500 workers. Nothing was left unhidden.

**The fix.** The folder is listed once, and a run folder that is still being made belongs there. Of 60 workers' 240 shims, 160 and 155 had 121 mounts each in
two runs before the fix. In a run after it, all had 2.

The same trace showed a thread for each hidden path at each of those looks, in case it lay on a share that hangs. Paths under the shim's own cover
now get none, which leaves one thread of four among many workers.

**Wrong guesses.** We had suspected the link that is made for each job. In a profile with four workers it was 2% of the samples, against 14% for making and removing the folders.

**Test.** `workers_fill_their_parent_while_their_run_folders_are_being_made`, in `crates/runner/src/os/siblings.rs`.

## What it gains

`sealrun-lab bench --nodes 3 --jobs 100000`, without link-time optimization, on a quiet guest with 32 vCPUs. The variants were temporary switches, and ran in turn.

| | A result at p99, s | CPU for a job in workers and tasks, ms |
|---|---|---|
| Before | 31.5, 38.3, 32.4 | 3.85, 4.95, 3.90 |
| One cover | 31.4, 30.5, 27.8 | 4.09, 3.92, 3.50 |
| That, and fewer threads | 27.3, 31.4, 27.2 | 3.13, 3.83, 3.37 |

Together they take about 14% off the median CPU. Each step alone is within the noise. On an earlier guest, whose host was busy, the first two rows passed our
limit of 80 s for the whole command, and the last gave 26.7 s and 3.20 ms.

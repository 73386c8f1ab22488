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

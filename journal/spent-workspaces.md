# Removing a sweep's workspaces afterwards

**Problem.** Every job gets [four new folders](a-workspace-for-each-job.md). On ext4 with `discard` and no journal, removing one waits for the device.
A C loop made such workspaces on a busy machine, in one run each:

| Processes | Removed at once: workspaces a second, and µs for each | Only renamed |
|---|---|---|
| 4 | 5,098; 785 | 20,007; 200 |
| 32 | 9,891; 3,235 | 50,328; 636 |
| 256 | 8,019; 31,923 | |

So that disk allows under 10,000 jobs a second before any journal is synced, and the syncs queue behind the removals.

**Options.**
- Using a folder again is unsafe, since a service may still have it open.
- One folder for `HOME` and `TMPDIR` would break a task that empties either.
- A thread that removes them at once frees the slot, and leaves the disk as busy.
- **Built, and then left out:** an empty workspace is renamed to `spent/`, and removed slowly once the slot's sweep has been over for 10 s.

This moves the cost out of a burst, and does not remove it. A slot keeps at most 8,192, so a sweep that never ends gains nothing. It is done only for jobs that were
started ahead, while the disk has 8 GiB free, and if the last removal waited for each folder. A file system on which removal is cheap is therefore spared the renaming.
A file that a service writes there late goes to `left/`.

**What it gains alone.** In one pair of runs, the p99 of `sealrun-lab bench --nodes 3 --jobs 100000` fell from 18.6 to 15.7 s.

That is within what the hosts' noise does to one run, and it would have to pass every later check of a workspace's end. So the product removes a
workspace at once. The code is `crates/runner/src/shim/spent.rs` in b4be42c8.

## Spreading the slots

Without a journal, ext4 searches past every inode of a group that was freed in the last minutes. `chattr +T` on `work/` would give each slot a group of its own, at no cost
for each job. It showed no gain: 18.2 s with it and 16.5 without, in one run each. In the C loop a workspace took 562 and 532 µs of CPU with it, and 560 and 521 without.
So it stayed out, until [more runs showed a large gain](what-a-start-costs.md). The trials of giving way had it. See
[the earlier trial](starts-without-a-semaphore.md#with-cheaper-jobs-and-no-throttle).

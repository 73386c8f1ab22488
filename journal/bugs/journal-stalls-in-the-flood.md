# A journal stalls for over a second in the flood (open)

**Found by** the developers. A model that timed the fixes of 0.4.0 found it worse.

**How it shows.** `sealrun-lab flood --crash-hot --history 30000` failed one run of three in 0.3.0, and all six since,
with stalls of 1.5 to 7.0 s. [The figures](../what-the-fixes-cost.md) have the rest.

**Cause,** from `perf` over 20 s of the drain at 00919b02, on ext4 without a journal and mounted with `discard`. Shims took
54% of the machine, at the workers' own priority, and 36% was their `mkdir` of the
[new folders for every job](../a-workspace-for-each-job.md). Such a file system passes over every recently deleted inode
when it picks a new one (`recently_deleted`), under a lock of the whole device, on which a fifth of the machine spun. Each
`rmdir` also waits for a discard. Other work ran beside that profile, and its stall was 11.8 s.

**Tried,** at 310bd89f without link-time optimization, with `--outage-s 10`, on an idle guest with 32 vCPUs. Cells give every run.

| Variant | Longest stall, ms | A job's end at p99, s |
|---|---|---|
| No change | 2,271, 2,555 | 72, 81 |
| Shims at `nice 10` | 1,272, 2,369 | 80, 64 |
| Shims and their tasks under `SCHED_IDLE` | 1,100, 660 | 104, 116 |
| Data on a journalled ext4, in a loop file | 1,520 | 175 |
| That, and `SCHED_IDLE` | 1,010 | 184 |

None passes with slack, so none was kept. A task cannot leave `SCHED_IDLE` without privileges either, and would starve
beside any other work. With a journal the disk is the limit, so the scan for inodes is not the only cause. The folders stay,
since without them one job's file could end up in another's signed result.

**Open. Leads.** Only a thread that makes and removes folders could run under `SCHED_IDLE`. Or `umount2` with `MNT_EXPIRE`
could show that nobody holds a slot's mount, so that untouched folders may be used again, but Landlock forbids the shim that call.

**Test.** `testing/regressions/core/journal-stalls-in-the-flood.py`, which is expected to fail. It needs the whole machine,
so CI counts it as skipped.

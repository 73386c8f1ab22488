# A new Python for each call

**Problem.** 0.6.0 imported a function's module once and [forked for each job](a-fork-for-each-call.md). Models that tested it with ordinary libraries got
[wrong answers under a signed success](bugs/an-import-outlived-its-job.md).

A model that read the finds ran scratch versions against 13 of their scripts, and five further cases: C's `rand` seeded at the import, an ID drawn there, `random.Random(42)`,
`SEALRUN_OUT` read there, and a calibration file that is read there and later edited. The fork got all five wrong.

| Option | Scripts | Cases | Verdict |
|---|---|---|---|
| Detect each library's habit, and repair it in the fork | | | Not built. Running the import's exit handlers deletes what later jobs need, and always exiting properly makes h5py's crash universal. |
| Fork only if the import left no thread, child, descriptor, shared mapping or exit handler | 8 | 0 | Failed. It also rejects whatever imports `logging`. |
| Import ahead, for one job | 10 | 3 | Failed, as the import sees neither its job nor the present files. |
| **A new Python** | 13 | 5 | Built. The interpreter is an ordinary task, whose standard input is a file in memory with the call. |

The fork is kept in [a patch](a-fork-for-each-call.patch), which puts it back on the commit that removed it. Keeping it for tasks that name `warm` has not been tried.

**The digest stays.** A task's digest includes whether it is `warm`. Dropping that would give a half-upgraded pool two definitions, and strand each sheet that is pinned to the old one.
So `warm` still counts there, and nowhere else. The price is that a `definition` does not tell a forked run from a new one.

## What a call costs

The median `cpu_seconds` of 25 calls of a function that does nothing, in three runs of each version in turn. Python was 3.11, on a crowded machine of 8 cores. Sweeps were not timed.

| The module imports | 0.6.0's fork | A new Python |
|---|---|---|
| Nothing | 4, 5, 4 ms | 58, 55, 52 ms |
| NumPy | 6, 6, 6 ms | 173, 194, 233 ms |
| pandas | 15, 13, 18 ms | 660, 618, 767 ms |

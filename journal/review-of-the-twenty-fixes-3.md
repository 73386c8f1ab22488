# Review of the fix for sheets' rows

A model that wrote none of it reviewed [how workers remember rows](workers-remember-rows.md), and tried it on the real programs.
It looked for a row that runs twice, and for a plate that gets another's job.

## Found and mended
Each needs a home that lacks a part of its past. `testing/regressions/client/a-lost-rerun-and-an-edited-sheet.py` has five cases for them.
Each case failed before its fix, and all pass with a whole home.

| What happened | Cause | Fix |
|---|---|---|
| After `--again`, an older outbox was put back and a row was added. Every old row ran a third time, unasked, with the worker on or off. | The home kept the rerun's rule, but sent it under the edited sheet's name. The worker counts reruns by sheet. | The home keeps the names with the rule. If the worker has a job that may be that rerun, `batch` asks. |
| After `--again` and a restore, a sheet with an added row got the jobs that `--again` had replaced, unasked. | Any job in the home silenced the worker's word. | The home's jobs settle only a sheet that it has run just as it is. |
| The home had Monday's plate and had lost Tuesday's. Once Tuesday's was collected, Monday's got Tuesday's control. | Collecting a rerun marked the home's job as replaced, whichever plate it was of. | Only a version of the same sheet is replaced. |
| The home had lost Monday's plate and had Tuesday's. With `--resume`, Monday's got Tuesday's control. | The home chose among its own jobs, although the worker had one for this very sheet. | Another plate's job gives way to that. |

## Found, and open
Both scripts are in `testing/regressions/client`, and are expected to fail.

- `a-backup-from-before-an-upgrade-leaves-rows-again.py`: a home is restored from before its worker's upgrade, and leaves a sheet while the worker is off.
  Its saved card is of 0.5.0, so the requests name no row, and every row runs again. Such a home cannot tell this worker from one that would refuse a row.
- `joined-plates-run-a-blank-again-after-a-restore.py`: two plates each had a blank, and after a restore they are joined and resumed. The worker knows both
  blanks as a sheet's first, so the second runs again. A whole home keeps both jobs.

## What held
After a restore, these repeated no row and mixed up no plate:

- copied, touched and changed input files, small and large, and a pipeline whose source was deleted;
- reordered and respelt sheets, identical rows, and a changed default;
- cancelled, refused, left, deleted and expired jobs, and `repair`;
- `rotate-key`, a second user, and a user who was revoked and allowed again;
- a sheet that 0.5.0 had run, a rebuilt worker, and two machines that ran a sheet or `--again` at once.

One replicate did run again, with `--resume`, when its spelling and the task's default had both changed. It then has neither of its names.

Time and memory grow in line with the sheet. These are single runs of a debug build from before the fixes above, on a machine with a load of over 100.

| | 5,000 rows | 20,000 rows |
|---|---|---|
| First run: the client's user time and peak memory | 3.9 s, 78 MB | 16.4 s, 189 MB |
| The same after a restore | 2.3 s, 128 MB | 11.9 s, 271 MB |
| The worker's user time for that | 0.5 s | 2.1 s |
| `repair`: the client's user time and peak memory | 2.1 s, 61 MB | 8.5 s, 106 MB |

Python's `batch` was only read. It shares the code that chooses jobs, but neither writes nor reads the lists of rows that were sent to 0.5.0.

## The tests that the fix changed
| Test | Verdict |
|---|---|
| The simulator's checker no longer calls a row's expired, uncollected success a loss. | As strict. Before, no job without a key had a summary, so the rule never applied to one. A row that is dropped within its retention still breaks the promise. |
| The simulator's sheet story asks the worker, and sometimes loses the home's rows. | Stricter. Its checks are the same, and it has one more fault. |
| `a_home_that_loses_its_rows_week_after_week_repeats_none` counts each row's jobs, where it had compared totals. | Stricter, since too few jobs now fail too. |
| `machines_that_synchronise_a_home_keep_each_others_runs` builds its attempt another way. | The same. |
| `a_tail_torn_at_any_byte_heals` no longer puts the attribute back. | As strict. Nothing writes one, and its checks are the same. |
| The mutant `a-repeat-releases-nothing` follows a renamed variable. | The same edit. |
| The script of a tool that writes in place has moved, and it and that of `cp -a` must now pass. | Stricter. Their text is the same. |
| The case with a worker of 0.5.0 sets that up with its own client. | As strict. The sheet is still run by the new one. |
| `rsync-with-delete-runs-a-keyless-row-again.py` is unchanged. | It now passes through the worker's table, which left the reading of 0.5.0's attribute without a test. `an-upgraded-home-misses-what-rsync-deleted.py` is new for that. |

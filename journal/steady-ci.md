# A steady CI

These tests had failed now and then. [Wine's faults](bugs/wine-fails-a-process-now-and-then.md) have their own page. The runs here
used ddc48bfc's program, at loads of 40 to 115 on 32 cores.

| Test | What was found | What was done |
|---|---|---|
| `upload-starts-again-when-a-holder-dies` | Its line is a proxy in Python, which competes for the cores. 18 uploads took 14 to 18 s against a limit of 18, and none sent over 121 MB. | It outranks its neighbours. 18 more took 13 or 14 s. Its limits are unchanged. |
| `sheet-of-reagents-stalls-a-fleets-worker-for-others` | Its wait of 6 s did not recur. Six runs had 0.8 to 1.8 s. | The same. Six more had 0.5 or 0.6 s. |
| `revoked-member-blocks-a-guessed-key` | It failed once on [the parked work](parked-work.md), and in none of 1,350 runs here. | Nothing. Its cause is unknown. |

`an-absent-workers-data-moves-back-and-forth` once found a worker's mirror at another cluster's URL. It runs five clusters at once, and the rig
could give out a port twice: 29 of 2,000 draws of 20 ports had a repeat. It no longer can. The failure did not recur in 24 runs before that fix.

`a-pending-reagent-passes-the-check-for-other-workers` took the outbox's files `0*` for segments. A writer's manifest is named by its random ID,
which may begin with 0 too: it did in 9 of 272 set-ups. It now asks for seven zeros, as do six scripts that asked for four.

`one-of-two-mirrors-lost-still-voids-the-queue-after-a-reboot` once counted no start of its first job. `submit` returns before the start,
and nothing kept the power cut from coming first. It now waits for that start.

Four have not been traced: the outside load's wait at a home's lock in seed 203513, the one failure of
`rot_in_every_copy_is_repaired_from_the_others`, F2's "replays caused a journal write", and the set-ups that two scripts retry.

Each script has a session of its own, and Linux can share cores out by session. `nice` alone then does nothing between scripts.

`submissions_side_by_side_share_a_signature_but_no_error` assumed which of two concurrent twins is saved. It now demands that exactly one is.
`parties-that-know-one-side-of-a-cut-stay-apart` once had a node that never became healthy. We guess that a proxy had taken its port, so the rig's
ports now lie below those that Linux gives out. Two other failures were the product's: [a fork](bugs/a-fork-catches-the-reading-of-the-boot.md) and
[a retried start](bugs/a-retried-start-hides-why-it-waits.md).

F2 ran once at full size on 13c191dd's code, beside builds and two runs of CI. No replay caused a write, but it **failed** with "replays slowed jobs 1.63 times".
It needs a run on a quiet machine.

## Before 0.5.0

| Test | Cause | Remedy |
|---|---|---|
| The scene `left_and_replayed` met "Address already in use". | Eight scenes share a process, and each drew ports by itself. A port looks free before its node starts and while it is down. | One pool gives each port once. The upgrade's test and the fleet's benchmark had the same gap, and the relay's tests now hold a proxy's port until it listens. `cluster up` takes distinct ports below those that Linux gives out. |
| `a-synced-home-loses-an-open-clients-jobs` | `rsync` exits with 24 if an open client renames a file under it. | `copy_live` copies again. A logged run of 149 scripts that copy showed which sources a process had open. |
| `a_job_whose_program_is_busy_is_not_called_running` | [The product's](bugs/a-retried-start-hides-why-it-waits.md). | |
| 16 scripts kept a job queued behind one of 3 to 8 s. | A slow set-up lets the queued job start. Some also had not waited for the first job's start. | `seconds=held` runs until `let_end`. Mostly that comes while the worker is off, so nothing but the tested guard holds the queued job back. |

`0000000*` matches an outbox's segments 1 to 9. A manifest's name matches it once in 2^28.

`holders_with_most_of_a_result_are_waited_for_through_a_stall` failed once when a change had moved its seeds' paths. The simulated world changes 4% of
outputs, and those are sealed again as a new blob, for any mirror. 11 of 200 cases failed with that on, and none with it off, as it is in the next story.
It now has two more seeds.

The outside load's seed 203513 ran again on 3efddaa5, beside builds, at loads of 60 to 87 on 32 cores. It **failed** rule 94, "no stall", 105 times, and no other rule.
In the ten cases that the report prints, commands of the two busy homes took 10 to 15 s, some at the home's lock. Nothing froze: in each second of that time, over 20 commands ended.
So we take it for a queue that grew under overload. The lock was not timed.

`rot_in_every_copy_is_repaired_from_the_others` passed 400 of 400 runs on a busy machine. `rsync-with-delete-runs-a-keyless-row-again` passed in 2 of 8 runs,
probably because `-u` keeps the segment's spare copy if a second has ended meanwhile. Without `-u` it failed in all 8.

All scripts then ran once on 4a0990b3, 12 at a time beside builds: 998 passed, and the 55 open bugs showed for their listed reasons.
One failed, which tests a fix to Python's package that the installed one still lacked.

## One queue, and cores of their own

**Problem.** CI refused half of its runs. Three lanes each sized themselves for all 32 cores, beside tests that judge time, and a failed script's folder was deleted.

**Design.** Each group of real-time tests is pinned to cores of its own. The scripts run from one queue, by their measured cost, and the 91 that read the clock run
last. A failure prints the ends of its logs and keeps them whole. In one run at 48 at a time, the scripts took 25,100 s together, and 3,700 s of CPU.

**What the logs then showed.**

| Failure | Cause | Remedy |
|---|---|---|
| Some 20 scripts timed out waiting for a reagent, with 128 at a time beside builds, tests and a host that took up to 45% of the cores. | By the workers' logs, trivial jobs with files took 3 to 30 s. A reagent's end syncs its whole file system, and so waits for every neighbour's data. The disk was saturated. | 49 at a time, and no builds beside them. The review's guess that 64 or more can sleep at once left out the disk. |
| Scripts ran a keyless job just after most mirrors were lost, and it was held. | A request that is signed before the worker has committed the gap is rightly held. | They wait for that commit, in `wait_for_a_gap` and `run_new_work`. |
| The outside load had 15 stalls of 9 to 13 s, and `sheet-of-reagents-stalls-a-fleets-worker-for-others` waited 6 s against a limit of 5. | The host took 45% of the cores, and the load had only 8 of its own, beside five other stages. That script's worker has also become slower: in turn with 0.5.0 it took 3.0, 2.8 and 2.2 s, against 2.1, 2.0 and 1.8. By `perf`, the coordinator's rulings on lookalikes went from 8 to 18% of its time, probably since a key's bare form is now claimed too. | The last phase has only those two stages, and the load has 18 cores. **The slower worker is not mended,** so that script has less margin than it had. |
| `a-drain-succeeds-before-small-results-have-moved` timed out in its set-up, with 49 at a time. | Each of its 60 reagents took 0.2 to 3 s, which fits a wait for the sync of a shared disk. | Its worker got a file system of its own, as every script now has. |
| The slow tests began by building the workspace again, beside the timed tests. | `--exclude` changed the features of shared dependencies. | The stage names its tests. |

## A file system for each test

**Problem.** A run of CI on 3359566a failed in three stages. Only the last 15 KB of its output were kept, and they showed none of the causes.

**Design.** `testing/own-disk` mounts an ext4 over a sparse file in a tmpfs, for each script and each stage that runs in namespaces. That takes about 0.1 s,
and the end of the mount namespace frees the loop device and the memory. With `discard`, a deleted file gives its memory back at once.
We chose it over a plain tmpfs because the product treats that differently, and over an image on the real disk because that would keep the shared queue.
Neither was tried. The cost is that these tests no longer meet a slow sync unless they make one. The lab's tests in `cargo test` still use the real disk.

CI now ends with the last lines of each failed stage, and says what share of the cores the host took during each.

| Failure | Cause | Remedy |
|---|---|---|
| `upload-starts-again-when-a-holder-dies` | The shared disk, as far as we could reproduce it. Eight copies ran on it beside the other scripts, and each had one upload of 19 to 21 s, at the same moment, against a limit of 18. Eight more ran at that time on the same cores with their own file systems, and their 24 uploads took 14.0 to 14.8 s. | Its own file system. |
| The scene `full_mirrors` | It ran `worker resume` while the mirrors' disk had no free byte. A mirror takes entries until it next measures its disk, so the command was usually confirmed. When a measurement came first, it rightly was not. A sleep of 12 s before the command forces that. | The scene accepts only a confirmation, or an error that names the lack of room. After that error it repeats the command once there is room. |
| `a-restore-during-a-pass-over-a-polled-folder-is-never-seen` timed out waiting for a shim to stop. | A worker wakes its shims at intervals, which can undo the script's signal. We read that from the code, and did not force it. | The worker is paused too. So it is in `a-restore-among-lost-events-goes-unseen`, which could miss its trigger. |
| `run-folder-where-the-parent-is-closed-or-another-disk` | The worker removed a folder while the script's `glob` walked it. That is an error before Python 3.12. | The rig's `glob` passes over such a folder, in every script. |
| `copying-tools-under-load-lose-no-job` | [The product's](bugs/a-copy-during-a-sync-damages-a-home.md). | |
| `new-disk-at-the-quota-starts-a-reagent-that-cannot-be-stored`, in 5 of 24 runs under load | [The product's](bugs/spare-copies-take-the-room-of-repairs.md). | |
| `stop_can_wait_for_jobs_or_kill_them` saw `accepted`. | A job counts as running only once its shim has reported, a little after its task began. | This test and five like it first wait for that report. |
| `an-abandoned-upload-never-gives-way-to-a-run`, twice at a load of about 150 | It must send 160 MB through the proxy in Python before a deadline of 10 s, so it judges time without reading the clock. | It runs in the timed phase, and outranks its neighbours. |
| `sheet-of-reagents-locks-the-home-and-overruns-wait` took 22 s against a limit of 20, at a load of about 90. | It needs the cores. By `perf`, much of its time goes to the keys' lookalikes. | It outranks its neighbours. That does not help against a host that takes the cores. |

All but the first two were found by running the suites again and again, mostly twice at once on the same 14 cores. **We do not know which untimed script failed in that run of CI.**

## A new pool refused a job too early

`a_pool_gives_a_job_to_a_member_where_it_fits` failed in 5 of 6 runs with six at once, which a model noticed. A new member answers no poll until it has read
the roster, and the pool took a second of that for being off. It then refused a job without that member's tasks. It now waits 20 s for a member that it has
never heard, unless the relay says that it is absent. The test then passed 12 of 12, six at once.

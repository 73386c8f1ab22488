# What became of the known bugs

These are the failures that were known of ddc48bfc, and the exceptions that its documents made to its promises. Bugs that testers have found
since have pages in [bugs](bugs) or are [expected failures](../testing/regressions/expected-failures.txt), and tests that failed now and then
have [their own page](steady-ci.md). A bug that was mended in part has a row for each part.

**No fix known** gives an argument that nobody else has tried to refute yet, so those bugs still count as open. A linked script asserts what
should hold, and so fails. It may show only one of its row's cases.

## A second run

| What happens | End |
|---|---|
| `rsync` or `cp` puts an older outbox over a newer one, or cloned machines overwrite each other's. | [Fixed](names-for-contents.md). |
| `rsync --delete` takes requests out of a home, and keyless work runs again. | [Fixed](bugs/rsync-with-delete-runs-a-keyless-row-again.md) where the disk has extended attributes. Elsewhere it is **open**, with no script. |
| An outdated list of tasks lets a home send a reagent to a second worker. | [Fixed](bugs/a-left-reagent-runs-on-two-workers-by-an-old-card.md). |
| A single keyed job that is open on one worker goes to a second. | [Fixed](bugs/an-open-keyed-job-goes-to-a-second-worker.md). |
| Two homes send one key to workers that share no fleet. | **No fix known.** Nobody sees both requests. [Script](../testing/regressions/limits/workers-that-share-no-fleet-each-run-a-key-once.py). |
| Two machines send the same keyless work between synchronisations. | Allowed by the brief. They are two requests. |
| A person asks for a second run, as by `--again`, `forget-keys`, `fleet free`, `--without` or a wrong `vouch`. Or a task repeats its own effect. | Allowed by the brief. No accepted job starts twice. |
| A worker and all its mirrors go back to snapshots, and reboot. | **No fix known.** Every witness has gone back. [Script](../testing/regressions/limits/a-home-keeps-its-job-after-a-worker-and-its-only-mirror-are-restored.py). |
| A worker's disk is lost or restored while a mirror lies, or has gone back with its memory. | **No fix known.** No honest witness is left. [Script](../testing/regressions/limits/a-home-keeps-its-job-after-a-mirror-goes-back-unseen.py). |
| A mirror's old disk returns to a machine that has not rebooted, or its clone runs only while it is off. | **Open.** [Script](../testing/regressions/limits/a-home-keeps-its-job-after-a-mirrors-old-disk-returns.py). |
| Two copies of a worker both run a job without `require_key`, after mirrors were lost or restored. | [Fixed](bugs/two-copies-run-a-job-that-is-no-reagent-twice.md) for jobs with a key. For others it is **open.** [Script](../testing/regressions/limits/two-copies-run-a-job-that-is-no-reagent-twice.py). |
| Two mirrors are lost in a handover, and the worker is later restored while its new set is silent. | **Open.** No script. [The model](handover-model.md) has a trace. |
| A whole-disk clone starts a job on the instrument that its cut-off original still drives. | **No fix known.** It cannot tell that from a reboot. [Script](../testing/regressions/limits/a-cloned-machine-drives-its-cut-off-originals-instrument.py). |
| At a fleet's upgrade from 0.4.0, the relay hides a worker whose ticket was withdrawn, and its keys run again. | Fixed. [Script](../testing/regressions/fleet/upgrade-misses-a-worker-whose-ticket-was-withdrawn.py). |
| A reload confirms a new `require_key` before the coordinator has that task's keys. | [Fixed](bugs/a-key-runs-again-after-a-reload-has-added-require-key.md). |
| A restart, with no such command, adds `require_key` or a `fleet` line. Earlier keys can run elsewhere until their upload. | **Open.** [Script](../testing/regressions/limits/a-key-runs-again-after-a-start-has-added-require-key.py). |
| The coordinator's host goes back while a mirror lies or is old unseen, and gives out spent keys. | **Open.** No script. |
| Two spellings of a key differ by more than eight zeros. | Fixed. [Script](../testing/regressions/limits/a-key-that-lost-nine-zeros-runs-twice.py). |
| They differ by over 24 zeros inside other text, or by over 8 around several numbers. | Fixed on one worker. Across a fleet it is **open.** [Script](../testing/regressions/limits/a-key-that-lost-many-zeros-runs-on-a-second-worker.py). |
| An earlier release's key, such as `fC3x` or `40.000`, is respelt. | **No fix known.** Only its hash is left. No script. |

## A loss

| What happens | End |
|---|---|
| The all-clear comes just after another node has died. | [Fixed](bugs/three-all-clears-come-within-a-second-of-power-offs.md). |
| `worker retire` and `stop --wait` count a copy that has rotted. | [Fixed](bugs/one-flipped-bit-passes-retire-and-the-all-clear.md). |
| The all-clear counts such a copy until something reads it. A drain no longer does. | **Open.** [Script](../testing/regressions/limits/the-all-clear-counts-a-copy-that-has-rotted.py). |
| A dishonest mirror gives another false pieces, which count as a copy. | **Open.** No script. |
| Until it has a third copy, a result is lost with its worker's disk and both holders', although the third mirror lives. | **Open**, but [narrowed](bugs/a-small-result-is-lost-while-a-third-mirror-lives.md). [Script](../testing/regressions/limits/a-result-that-goes-with-three-disks-keeps-its-key-spent.py). |
| Two restored former members confirm a slow worker's commit, which is then lost with its disk. | **Open.** No script. |
| A mirror takes damage after a power cut for a torn write, and goes back by one sync. | **Open.** No script. |
| A backup from before a move to a lab's own mirrors cannot find them once the relay has lost every disk. | **Open.** No script. |
| A left job never runs after two of three disks are lost. | **No fix known.** A copy of its worker may have run it, and no witness is left. [Script](../testing/regressions/limits/a-left-job-that-two-lost-mirrors-may-have-served-never-starts.py). |
| `resume` does not send a left request that its only mirror has lost. | [Fixed](bugs/resume-does-not-send-a-left-request-that-was-lost.md). |
| `rotate-key` voids a left cancel that only silent mirrors have. | [Fixed](bugs/rotate-key-during-a-labs-outage-voids-a-left-cancel.md). |
| `stop --kill` loses the logs that a full disk could not take. | Fixed. [Script](../testing/regressions/limits/a-kill-on-a-full-disk-loses-a-jobs-logs.py). |
| So does a reboot. | **Open.** No script. |
| A worker's disk is lost before a result has reached the mirrors. | **No fix known.** Copying takes time and room. Nobody had the outcome. No script. |
| A worker's disk and most of its mirrors go together, with results and spent keys. | **No fix known.** No record need be left. No script. |
| The host reclaims a vanished worker's results within 7 days. | **No fix known.** The host owns those disks. No script. |
| A keyless result goes after 7 days, or sooner by its user's or owner's word. A later question gets `unknown`. | Allowed by the brief. It asks for 7 days, and a bounded journal. |

## A wrong answer

| What happens | End |
|---|---|
| Under load, expired requests ran after a worker's clock had jumped ahead and back. | [Not reproduced](bugs/expired-requests-seem-to-run-after-a-clock-takes-back-a-jump.md) in the simulator. The original runs were not traced. |
| A host hides time, and a worker's clock goes back. Requests are then accepted that much too late. | **Open.** No script. |
| A worker forgives only its clock's last jump, so left jobs are refused as expired. | [Fixed](bugs/slow-clock-that-is-put-right-voids-left-jobs-and-cancels.md). |
| So they are after a jump that is put right only after a restart. | **Open.** No script. It was not tried after the fixes to clocks. |
| A job succeeds after its files were written, deleted or restored under it, as by plain `cp` or within 100 ms. | **No fix known.** Linux does not tell an unprivileged shim who wrote. [Script](../testing/regressions/limits/a-file-put-back-by-plain-cp-is-delivered-as-the-task-left-it.py). |
| A restore goes unseen in a job with too many files, or with no inotify instance. | [Fixed](bugs/a-restore-goes-unseen-beyond-the-watch.md) if a file gets shorter. Otherwise it is **open**, with no script. |
| A job succeeds with lines missing after its run folder was renamed and renamed back. | [Fixed](bugs/a-run-folder-that-is-renamed-back-succeeds-with-lines-missing.md). |
| A job succeeds after SIGTERM to a compressor behind a shell's pipe, or after a daemon was stopped with one of `outputs` open. | [Fixed](bugs/a-terminated-compressor-succeeds-with-an-empty-file.md). |
| An outsider's SIGTERM to another writer passes for the task's own. The outcome names that writer. | **Open.** [A seccomp listener](bugs/a-helper-that-inherits-a-pipe-fails-a-sound-job.md) could tell, and was not built. No script. |
| A writer with a listed daemon's name is stopped, and `outputs` does not name its file. | Fixed. [Script](../testing/regressions/limits/a-writer-with-a-daemons-name-is-cut-short.py). |
| A background helper crashes, its shell reaps it, and the job succeeds. | **No fix known.** Only the shell learns how it ended. [Script](../testing/regressions/limits/a-helper-that-the-shell-reaps-is-judged-by-its-script.py). |
| A shutdown reaches a task before its shim, and the cut run succeeds. | **No fix known.** The unit lets jobs finish while systemd stops, so asking it tells nothing. [Script](../testing/regressions/limits/a-task-that-a-shutdown-reaches-first-is-judged-by-its-exit-code.py). |
| A task hides a failure behind exit code 0. A result lacks special files, outside links and scratch. | Allowed by the brief. The first is outside the broker, and the outcome tells of the second. |
| A sound task that kills a helper, or leaves one idle, fails unless it lists `daemons`. | **Open.** That listener could tell who signalled, but not whether a helper has finished. [Script](../testing/regressions/limits/a-job-that-kills-its-helper-keeps-its-output.py). |
| A sound task that returns to a checkpoint, or remakes its folder, is `interrupted`. | **No fix known.** Its own writes look like a restore. [Script](../testing/regressions/limits/a-task-that-returns-to-a-checkpoint-keeps-its-output.py). |
| A restore of a worker's folder interrupts jobs whose run folder lies inside it. | Allowed by the brief. The outcome is true. |
| After the loss of a worker's disk and most mirrors, a job can get a second outcome. | **Open.** No script. |
| After that loss, an accepted job ends `unknown`. | **Open.** [Script](../testing/regressions/limits/a-job-that-three-lost-disks-may-have-run-is-unknown-and-never-starts.py). |
| A power cut interrupts up to 1,024 short jobs that never ran. | **No fix known.** No witness outlasts it. Starting fewer ahead would narrow this, and cost throughput. [Script](../testing/regressions/limits/after-a-power-cut-short-jobs-say-that-they-may-not-have-started.py). |
| So does a kill of a worker and all its shims, although the machine's memory could tell. | **Open.** A fix [ran a reagent twice](bugs/a-task-can-clear-the-table-of-claims-and-a-reagent-runs-twice.md), and was undone. [Script](../testing/regressions/limits/after-a-kill-of-all-shims-short-jobs-say-that-they-may-not-have-started.py). |
| After a crash, only the lab knows whether an `interrupted` job used its reagent. | Allowed by the brief. A start and its record cannot be one step. |
| A finished reagent is `interrupted` by a crash while its output is hashed. | Fixed. [Script](../testing/regressions/runner/a-crash-while-output-is-hashed-interrupts-a-finished-run.py). |
| So is any other task. | **Open.** No script. |
| A worker's queue ends `interrupted` after a reclaim. | **Open.** A fix was [undone](bugs/a-reclaim-ends-a-returning-workers-queue-as-interrupted.md). [Script](../testing/regressions/hosting/a-reclaim-ends-a-returning-workers-queue-as-interrupted.py). |
| So it does if the mirrors' disks were lost. | **No fix known.** Its folder could be a backup, or a copy could have run the queue. [Script](../testing/regressions/limits/a-queue-whose-only-mirror-is-lost-says-that-it-may-have-started.py). |
| One of two mirrors is lost and the other reboots. The queue waits for the owner. | **No fix known.** No witness is left. [Script](../testing/regressions/core/one-of-two-mirrors-lost-still-voids-the-queue-after-a-reboot.py). |
| `--leave` confirms a request that was refused unheard. | [Fixed](bugs/leave-confirms-a-request-that-was-refused-unheard.md). |
| Undoing a row's correction after `--again` gives the first run's jobs. | Not reproduced. A tester tried it on ddc48bfc. The steps were not recorded. |
| A user with a new grant submits while the worker is off, and is refused as revoked. | **Open.** [Script](../testing/regressions/limits/a-job-left-under-an-ended-grant-spends-no-key.py). |
| The documents disagree on a repeated sheet's time, logins on loopback, and how many users mirrors serve. | [Settled](contradictions.md) for the last. The first two were not checked. |

## Access

| What happens | End |
|---|---|
| A recovery of the coordinator undoes a `rotate-key`, with an honest relay. | [Fixed](bugs/a-recovery-undoes-rotate-key-with-an-honest-relay.md). |
| It does so if the relay hides the change. | **Open.** [Script](../testing/regressions/limits/a-key-that-a-recovery-brought-back-can-be-revoked.py). |
| A removed administrator makes mirrors refuse the others' changes. | **Open.** [Script](../testing/regressions/fleet/removed-administrator-blocks-bulletins.py). |
| She goes on reading the roster, and with a dishonest relay can recover the coordinator. | **Open.** No script. |
| A dishonest relay hides a revocation for 72 hours, or a left one for good. | **No fix known.** It is the only path for news. [Script](../testing/regressions/limits/a-revocation-that-the-relay-hides-was-never-confirmed.py). |
| A replaced coordinator goes on confirming its old roster, or a host has an expired edit taken. | **Open.** No script. |
| A fleet's worker can block or free keys, its coordinator can give one out twice, and an administrator can read any result. | Allowed by the brief. It distrusts only the relay. |
| Past members can test guesses of the keys of 0.3.0 and 0.4.0. | **Open.** No script. |
| A relay that is dialled on loopback passes a login on to another. | **Open.** [Script](../testing/regressions/limits/a-relay-on-loopback-passes-a-login-on.py). |
| Outside the systemd unit, a task sees other jobs' arguments. | **Open.** [Script](../testing/regressions/limits/task-sees-another-jobs-arguments.py). |
| There a task can also signal its worker. | Fixed from Linux 6.12 on. [Script](../testing/regressions/limits/a-task-can-kill-its-worker.py). |
| It can change its worker's files' modes, and read the account's other secrets. | **Open.** No script. |
| A dishonest mirror, one restored with its memory, or a cut-off clone serves what was revoked or deleted. | **No fix known.** It has the bytes, and need not hear the news. No script. |
| A revocation is forgotten if a full disk could not save it. | Fixed. [Script](../testing/regressions/limits/a-restart-forgets-a-revocation-on-a-full-disk.py). |
| So it is after eight such commands, on a full copy-on-write disk, or in a new epoch on an old disk. A download outlasts one by 30 s. | **Open.** No script. |
| A stolen key acts as its owner, and opens recorded traffic. A worker's cannot be changed. | Allowed by the brief. It distrusts only the relay. |
| A token's holder can pass its rate by downloads and policies. Scrapes of metrics have no limit. | **Open.** No script. |
| Any user can spend a reagent's key for everybody, or fill the ledger of keys. | **Open.** No script. |
| Cancels with far deadlines grow the journal without bound. | **Open.** [Script](../testing/regressions/known/cancels-with-far-deadlines-stay-in-the-journal.py). |
| A journal has one key for life, good for about 2³² entries. A resumed snapshot can repeat its nonces. | **Open.** No script. |

## A wait or a hang

| What happens | End |
|---|---|
| The journal stalls for over 1 s in the flood. | **Open.** [Script](../testing/regressions/core/journal-stalls-in-the-flood.py). |
| The relay can stop new work, delay a cancel and see who talks to whom. Nothing starts without a quorum and room. | Allowed by the brief. A relay's faults may delay or refuse. |
| A fleet's reagents wait while its coordinator is off, and all its jobs do after 72 hours. | **Open.** [Script](../testing/regressions/limits/a-fleet-waits-while-its-coordinator-is-off.py). |
| A move of the coordinator overtakes another, and waits for good. | [Fixed](bugs/two-moves-at-once-stop-the-fleets-reagents.md). |
| After a recovery, reagents wait for every worker, ticket and administrator. Only a waiver ends some of those waits. | **Open.** No script. |
| One node is down, and another reboots in good order. Reagents, starts and results wait. | **Open.** [Script](../testing/regressions/limits/a-reboot-while-one-node-is-down-stops-fleets-and-revocations.py). |
| The same follows a power cut of that node. | **No fix known.** It looks like a restore. No script. |
| Mirrors seal a journal that they already lack the room to hand over. | [Fixed](bugs/full-mirrors-seal-a-journal-that-they-cannot-hand-over.md). |
| A disk fills just after a seal, and nothing commits until it has room. | [Fixed](bugs/a-set-stays-sealed-for-good.md) for members that lack under 64 KiB. Otherwise it is **open**, with no script. |
| Mirrors hand a journal to one that its owner declared dead, and repair none while a member is silent. | **Open.** No script. |
| No all-clear comes for a short journal of 0.4.0, a mixed set of mirrors, a cluster of two, or a restored former member. | **Open.** No script. |
| A holder that missed a compaction serves no large result until its worker is back. | [Fixed](bugs/a-holder-that-missed-a-compaction-blocks-a-repair.md). |
| It still waits for another holder, and no mirror serves a small result while it is behind a deletion. | Allowed by the brief. A node catches up before it answers. |
| A lab's own mirrors end a grant that was renewed while the worker is off. | **Open.** [Script](../testing/regressions/fleet/own-mirrors-end-a-renewed-grant.py). |
| After `rotate-key`, a step that another machine sent waits, and only one home can collect from an absent worker. [The parked work](parked-work.md) has that wait too, and its page accounts for its other bugs. | **Open.** [Script](../testing/regressions/limits/a-step-waits-for-good-after-rotate-key.py). |
| A new worker waits for every node, and one with two mirrors for both. | **Open.** [Script](../testing/regressions/limits/a-new-worker-waits-for-every-node.py). |
| A power cut during a commit pauses a task with one slot. | Fixed. [Script](../testing/regressions/known/a-power-cut-in-a-commit-pauses-an-instrument.py). |
| A worker whose run folder was deleted starts nothing until its restart. | Fixed. [Script](../testing/regressions/limits/a-worker-whose-run-folder-was-deleted-starts-nothing.py). |
| A forgotten daemon holds its job's slot for an hour. | **Open.** No script. |
| A job never ends if its old disk dies after a move. | [Fixed](bugs/a-job-never-ends-if-its-old-disk-dies-after-a-move.md). |
| A job waits for a hung share in its `PATH`. | Allowed by the brief. It costs only time, and [a cancel ends it](bugs/a-hung-share-in-path-holds-a-job.md). |
| After a reboot, a home on a full disk cannot be read. | **Open.** [Script](../testing/regressions/known/a-full-home-cannot-be-read-after-a-reboot.py). |
| A command that is suspended, or forked and killed, at the wrong moment holds up others in its home. | **Open.** No script. |
| About 40 lines of the largest inline inputs fill the queue's reserve. | **Open.** No script. |
| A result waits for room that queued inputs hold, on a full disk or under `--storage`. A reagent starts although a new mirror's quota is too small. | **Open.** No script. |
| Repeating a keyed sheet from a new home takes the client more than linear time. | **Open.** No script. |
| A node that is cut off from all others passes `/readyz`. | **No fix known.** It may be the last one alive. [Script](../testing/regressions/limits/node-cut-off-from-all-stays-ready.py). |
| `--wait` does not end a command whose output nobody reads. | **No fix known.** A slow reader looks like a dead one. [Script](../testing/regressions/field/stalled-reader-outlasts-wait.py). |
| On thin lines, newcomers wait and results cross several times. | **Open.** No script. |
| Throughput, newcomers' receipts, repairs and a large coordinator's restart miss [their goals](../docs/performance.md). | **Open.** No script. |
| A result has at most 20 GiB and about 300,000 files, and no job moves to another worker. | Allowed by the brief. Its results have up to 2 GB. The larger target is missed. |
| On exFAT, `--out` checks for overwriting in two steps. On a disk without links it saves the files and then fails. | Allowed by the brief. No result is lost. |

## Unexplained, or unchecked

| What happens | End |
|---|---|
| `resume` left expired requests `pending` for 40 s. | Not reproduced. A tester tried it with lost messages. At 30% loss, one `resume` took 40 s. |
| A restored worker with a wrong clock answered new requests with `unknown`. | **Open.** No script. |
| Two small disks stayed at 1% while a large one reached 89%. | **Open.** No script. |
| A mutant that never reads a kept left cancel again survived. | Fixed. A story catches `a-kept-cancel-is-never-read`. |
| After a fleet's revocation, a local `allow` and a replacement, the old key kept a grant. | Not reproduced. A tester tried that sequence, but not from 0.2.0, where it was seen. |
| Workers took another cluster's mirrors, and lost them with no warning. | Not reproduced. A tester tried it on ddc48bfc, which [has a warning](bugs/a-worker-that-met-another-cluster-stalls.md). |
| Blobs starved a mirror's thread in 4 of 17 floods. | **Open.** No script. |
| The fleet's tests became [weaker](review-of-changed-tests.md). | **Open.** No script. Half of the storms harm a node's disk again, and some end with no administrator. The rest was not checked. |
| Untried since the redesign: the flood's full outage, separate machines, a real NFS server and macOS. The model of handovers has no liars, trims or quotas. Moved mutants were not run again, and CI builds no release profile. | **Open.** No script. |
| Mirrors grow in an idle week, in the seeds 9100987, 9102627 and 9105447. | Not reproduced. Those seeds now take other paths, and pass, as do 1,000 more of that story. |
| Small jobs were too slow beside the download of 2 GB, on a shared machine. | Not reproduced. A second run, on a quiet machine, passed. |
| One of 36 load generators hung on 0.4.0 after its jobs had ended. | **Open.** No script. |

## Left by the latest fixes

These are open, and have no script.

- Items that are already stranded on retired mirrors are not swept.
- A sole administrator whose only file of the fleet is damaged is locked out.
- On a tight disk, restoring a worker and its quorum during an upload loses the bytes that were given back. The job is `interrupted`.
- A client's clock that steps ahead by over 5 minutes stretches a request's deadline.
- Under `rsync --inplace`, two loads each ran one job twice, of 1,111 and 807. Seven traced loads did not. The load's own retries may be the cause.
- A client that stays open across `rotate-key` can save its old card, and `--leave` is then refused until the worker is reached.
- A short job's dropped write that leaves no hole, or is on ZFS, goes unseen.
- After a reboot, a moved worker waits for a silent former share.
- A set of mirrors that its worker or an older mirror sealed takes no left item while a member is down. A story pins that refusal.
- A recovery's output is lost if its folder is deleted before any start.
- A segment of a home that had no copy before 0.5.0 can still be replaced by half a copy.
- In the seed 22002490, a recovered worker waits for a mirror whose disk was replaced long ago, until its owner declares that dead.

## Leads that nobody has traced

- Five of the 46,000 seeds from 30000000 fail at 6c5cfda9, and the product or the checker may be at fault. 30007524 and 30008912 accept an expired
  request. 30010682 loses undelivered output. 30014292 begins a new epoch with no majority lost. 30015659 panics with "no entry found for key".
  In a later batch, the disks of 30047547 grow in an idle week.
- `fleet cancel --wait 3s` took 21 and 22 s while one node was down and another had rebooted.
- `a_lost_receipt_is_not_a_failure_and_a_fresh_home_finds_the_job` failed once in CI, whose log was lost. It then passed 944 runs.
- A keyless job whose `--out` failed under an earlier release ran again after the upgrade. The earlier `jobs` seems to have marked it as seen.
- ddc48bfc's `worker recover` wins a term on an upgraded journal before it fails as too old, which may fence a live worker.
- Under load, a few `key_taken` and `ambiguous_job` errors came for keys with one kind of work, probably beside a pending cancel.
- A mirror that was silent at a worker's start may count as its witness although it returns with its keys and an empty store.
- The outbox's files that are dated ahead may win over sound ones under `rsync -u`, or mislead a backup that goes by the newest date.
- A mirror may drop an accepted job's inputs if they are parked just as their upload ends, or by a clone that is not yet fenced.
- The keys `r-100000` and `r-1e+05`, as R spells that number, both run. R's `NA` passes for a string.
- `worker export` loses `started_at` and `exited_at` after `delete`.

# Trying to refute the limits

When the second runs, losses and wrong answers of 0.5.0 were sorted, nine cases were set aside as limits. Each came with the claim that no safe default removes it without stopping work that sealrun must do.
That work includes going on with one node of three down, with a third of the workstations off, and with a relay of one node.

A model that had written none of those arguments then looked for such a default. **Ran** marks what it tried on the real programs or in a shell. All else was worked out on paper, and a remedy was built only where it says so.
Eight limits stand. The fourth was stated too narrowly, and hid a bug. [Known issues](../docs/known-issues.md) states them for users.

## 1. One key goes to workers that share no fleet

| Tried | Result |
|---|---|
| Refuse `require_key` outside a fleet. | Two fleets have the same problem. |
| Keep one list of keys on the relay, for everybody. | Two labs may rightly both have `run-1`, and anybody could block a stranger's key. |
| Keep a list for each identity, or ask the relay which workers allow that identity. | This would catch one person's two homes, if the relay is honest. It misses two colleagues who each have only one of the workers. |
| Make one owner's workers a fleet without asking. | One of them must be the coordinator, and the others' reagents would stop whenever it is off. |

**It stands.** "Nobody sees both requests" is slightly too strong, since an honest relay sees both, but only a fleet says that two workers share their reagents. **Ran:** neither worker runs the key again, and a home that knows both is refused.

## 2. A worker's disk and all its mirrors go back, or lie

| Tried | Result |
|---|---|
| After a reboot of them all, hold keyed jobs for the host's or the owner's word. | This catches a snapshot of the disks, but stops reagents after every power cut of a small site. It does nothing against a mirror that lies or keeps its memory. |
| Have homes show the worker their newest receipt, at `worker recover` too. | A home that has one exposes the loss. A home that has none can come first. |
| Count commits in a TPM. | It goes with a lost machine, and a virtual one goes back with its snapshot. |

**It stands.** Every witness says what it would after a power cut. **Ran,** in three forms: the home that sent the job keeps its result and does not start it again, and earlier keys stay spent.

## 3. A worker's disk and two mirrors are lost, or its disk goes first

| Tried | Result |
|---|---|
| Confirm a result only once all three mirrors have it. | One node down would stop every result. |
| Do so only while all three are up. | That closes the 10 s before the third copy, for half as much traffic again. With a node down the case remains. |
| Send output while the task runs. | Less would be lost, and it is planned for speed. The last bytes still exist in one place first. |

**It stands.** **Ran:** the loss is told, the key stays spent, and an open job is `unknown` and never starts.

## 4. Two copies run a job while one mirror is restored and rebooted, and another is silent

The claim was that this takes a job without a key, since keyed jobs wait. No script showed it.

**Ran:** a job with a key, of a task without `require_key`, started twice. A reagent waited. The existing script had missed this because its snapshot was older than the original's last
entry, so the original saw that the mirror had gone back. The first try here made the same mistake. The snapshot must be taken after the original is cut off.

| Tried | Result |
|---|---|
| Hold every job with a key until the silent mirror is heard. | Safe, and one node down with no other fault stops nothing. A worker that restarts in this state already does it. |
| Hold every job. | A node that reboots while another is down would stop all work. [That was tried](snapshots.md), and stalled ordinary outages. |
| Make a cut-off original stop after a lease. | It would also stop after every outage of the relay, which it cannot tell from a cut. |

**It stands for jobs without a key, and is refuted for those with one.** The first remedy [was built](bugs/two-copies-run-a-keyed-job-after-a-restore-and-a-reboot.md).

## 5. A worker's only mirror is lost, and its queue ends `interrupted`

| Tried | Result |
|---|---|
| Hold the queue until the owner resumes. | That was built once, and [ran a copy's queue twice](bugs/an-original-runs-the-queue-that-its-reclaimed-copy-ran.md), since the owner must resume to get any work done. |
| Suspend each job until its own user runs `sealrun release`. | Nothing would start by itself, and no key would be wasted. But a user who is mistaken starts an accepted job a second time. |
| Run the queue if the machine's memo shows that its disk is current. | The memo knows nothing of copies. |

**It stands, but this was the closest.** A worker that stays running through the same loss holds its queue for its owner's word, so a person's word is accepted there. The second remedy would be a convenience,
and no fix: "may have started" is true, and is the only answer that keeps *at most once* whatever a person believes. **Ran:** the outcome has `started: null`, a repeat starts nothing, and a new key runs.

## 6. A crash interrupts short jobs that were started ahead

| Tried | Result |
|---|---|
| Start nothing ahead. | The flood's rate [falls to a third](ablations.md), and each slot's next job is still in doubt. |
| Start no keyed job ahead. | It works, and [slows every keyed sweep](keyed-jobs-ahead.md). |
| Note each spawn on the local disk. | Unsynced, the note is lost in a power cut. Synced, it is wrong after a restore or on a disk that lies, and jobs run twice. |
| Give the table of claims to systemd's store of file descriptors. | It would outlast a kill of the worker and its shims, and no task could reach it. That helps only under the unit, whereas such kills mostly come from a container's restart. |

**It stands.** **Ran:** after a kill, 47 jobs of 100 had never run. Each said `started: null`, and none ran twice. After a power cut, one job that had not counted itself said that it had started, as a process that dies at
once would. The script allows one such for each slot.

## 7. Somebody writes into a running job's folder

| Tried | Result |
|---|---|
| Hide the folder. | [It breaks services](hiding-running-jobs.md) that save a task's output. |
| Ask fanotify who wrote. | It names other processes only to a privileged listener. And a service that saves for the task is as much a stranger as `cp`. |
| Run tasks under another account. | Restores are made by root. |
| Take a return to a checkpoint for the task's own. | Every restore would then succeed with lines missing. |

**It stands.** **Ran:** after `cp` the result has the file as the task last saw it. A task that returns to a checkpoint gets its output, and a note that names `rewinds`.

## 8. A task exits with 0 after a signal, or after its helper failed

| Tried | Result |
|---|---|
| Give tasks `SHELLOPTS=pipefail`. | **Ran:** bash then fails a pipeline whose producer was killed. But it also fails `yes \| head -1` and `zcat \| head -1`, and misses `false & wait`. dash ignores it. |
| Trace the task. | [It catches five cases of eight](a-tracer-for-each-slot.md), and breaks debuggers. |
| Without a cgroup, fail a job if the machine's count of kills for memory rose. | A stranger's kill would fail a sound run. |
| Wait a while after each exit, for a shutdown's signal. | Every job would be slower, and no wait is long enough. |

**It stands.** **Ran:** the logs have the shell's report, the output is delivered, and `wait $!` or `exit 143` makes the job fail.

## 9. A dishonest host hides news, time or bytes, or an old key is respelt

| Tried | Result |
|---|---|
| Start no job without the coordinator's fresh word. | Reagents already need it. For other jobs it would stop a fleet whenever one machine is off, and a revocation that never reached the coordinator stays hidden. |
| Have mirrors prove that they hold their bytes. | A host can delete them just after any proof. |
| Try every spelling against an old key's hash. | Letter case alone doubles the guesses with each letter, and zeros have no bound. |
| Refuse new keys while a worker has such hashes. | They never expire, so that worker would never run a reagent again. |

**It stands.** **Ran:** a revocation that could be hidden exits with 14 and says so, and holds once it is repeated. An identity that a recovery brought back can be revoked.

## Six more, which were bugs

Each of these was listed as a bug. A model mended what it could, and argues here that no safe default removes the rest. [Another](review-of-one-node-down.md#the-limits) refuted the twelfth, and found faults in three of the fixes.

### 10. An exact clone drives an instrument without keys

A clone with [other network cards](bugs/a-clone-of-a-disk-drives-an-instrument-without-keys.md) is noticed now. One with the same disk, machine ID and card reads just what the original would after a power cut.

| Tried | Result |
|---|---|
| Pause every task with `slots = 1` after a lost run. | Each power cut would wait for a person. `pause_on_interrupt` asks for that. |
| Read more of the hardware, such as the firmware's UUID or the disk's serial number. | It would notice a few more clones. Whoever keeps the card's address can keep those, and two containers on one machine share them. |
| Ask the mirrors whether the original still calls. | It is cut off, so it is as silent as a machine without power. |

**Ran:** an exact clone leaves the instrument alone under `pause_on_interrupt`, and a power cut pauses nothing.

### 11. A coordinator's snapshot passes for a power cut

[Restored files](bugs/a-recent-backup-of-a-coordinator-passes-for-a-power-cut.md) are noticed now. A snapshot with a reboot, under mirrors that all went back or lie, is the second limit again.

| Tried | Result |
|---|---|
| Ask every worker after each reboot. | One instrument that is off would stop the fleet's reagents after a plain reboot. |
| Have each worker show the newest commit that it has heard of. | The worker that ran the key is off, and the one that asks has heard nothing later. |
| Take any entry that only the mirrors have for a restore. | A power cut in a commit leaves that too, and mirrors that lie need show none. |

**Ran:** after `rsync` or `cp` the key stays spent, and the next plain reboot waits for nobody.

### 12. A tight upload loses what it has freed

A part is freed only when it is on the worker's disk and on a quorum, which is all that a confirmed result ever has. The fault that takes it is the third limit's, and on a roomy disk it takes the whole result a little later.

| Tried | Result |
|---|---|
| Free nothing. | A result of over half the free room could never be stored. |
| Keep the files, and let the sealed copies make way, as a tree does. | That moves the loss to just after the outcome, when the files turn into the copies. The user has then been told `succeeded`, where now they are told `interrupted`. It needs two holders and a client of this release. |
| Keep the sealed copy in the run folder. | That folder is left out of backups only by advice, and the units mount the two apart. |

**It is refuted.** With the second option, the same fault on three nodes loses nothing, and [that is now the rule](bugs/a-tight-upload-frees-files-that-it-could-keep.md) for most results. **Ran** without it: a restore of the worker or of its only node loses nothing. After both, no holes are delivered, the file is named and the key stays spent.

### 13. A crash follows a job's end

Whatever records an exit comes after it, and may not call the job a success before its files are safe. So some crash always falls in between.

| Tried | Result |
|---|---|
| Sync every job's output and note its exit, as for long jobs. | The gap then lasts for two syncs in place of one reading and one commit, and every short job pays for them. |
| Note the exit without a sync, with the boot's ID. | It would survive a kill of the worker and its shims, but no power cut. Each job pays a write, and a kill can still come before it. |

**Ran:** with the worker stopped to widen the gap, a short job is `interrupted` with all its output, and does not run again.

### 14. A clock is wrong only while nobody can be reached

A [stretched deadline](bugs/a-clock-that-jumps-across-a-reboot-stretches-a-deadline.md) is noticed now, unless the clock is put right unseen and real time has since passed the time that it showed. The home is then
just what a right clock would have left if the request had been made that much later.

| Tried | Result |
|---|---|
| Save no request while offline after a reboot. | On Windows and macOS that would be every offline request. |
| Count no time that nobody has vouched for. | A laptop that was off overnight would make requests that had expired already. |

**Ran:** whether the clock stays ahead or is put right in that boot, the request does not start, and its key is free.

### 15. An unconfirmed revocation lets its user read

A worker that could not save one now [pauses at its next start](bugs/a-restart-after-an-unsaved-revocation-runs-its-job.md). It could refuse all reads too, but the mirrors have not had the revocation, and go on
serving that user. The command has failed, and has said both. **Ran:** nothing starts until it is repeated.

## The scripts

Twenty-two scripts demanded what these limits rule out, or took a true refusal for a bug, and were expected to fail. Twenty of them keep their faults and now assert the **Ran** lines above, or the like, in `testing/regressions/limits`.
The other two had twins that already asserted the promise, and were deleted.

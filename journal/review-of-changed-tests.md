# The tests that changed after 0.4.0

A test that changes with the code can hide what the change broke. So each author listed the tests that it had changed or deleted since 3df5ca70,
and a model that had not written the change compared the two versions. All authors and readers were models. **The verdicts come from reading the
diffs**, and hardly any from running a mutant. The readers began from those lists, so they could miss a change that nobody listed.

Most changes were to set-ups, or were stricter. Several were weaker. Some of those have been mended, and the others are below.

## Still weaker than in 0.4.0

### The product notices less, and a job can succeed with older bytes

Jobs now run in [a folder of their own](the-run-folder.md), and shims no longer guess at restores from the times of files. So a restore of the worker's folder
is harmless, and its tests now demand a whole success. But some restores of the run folder go unseen, which 0.4.0 saw. Those of single files [are seen again](bugs/a-restore-of-only-a-jobs-output-goes-unseen.md), within limits.

| Test | What is no longer demanded |
|---|---|
| The outside scene `restored_around_the_exit` | It put the task's own file back first, and the rest after the exit. It now restores only the worker's folder, and no scene does the same to the run folder. |
| `a_restore_is_noticed_by_a_shim_that_slept_through_it` and `a_backup_is_outdated_once_it_has_been_taken`, deleted; `a_restore_is_noticed_once_the_counter_has_advanced`, which now waits | That a backup and its restore are noticed if both fall between two of a shim's checks. |
| The scripts that rename a folder and rename it back | They are unchanged, but their rename no longer reaches the job. One of the run folder that is undone within 100 ms goes unseen. |

### Jobs that succeeded now fail or are interrupted

[Verdicts follow rules](verdicts-by-rule.md) where they followed guesses. These changes sign no false success, but they break tasks that worked.

| Test | What is no longer demanded |
|---|---|
| `idle-daemon-with-a-sleeping-thread`, `timeout-of-a-parking-program`, `a_daemon_is_stopped_and_named` | That the job succeeds without a `daemons` line. |
| `a_helper_that_the_task_stops…` | That a task may end its helper with SIGKILL. It now uses SIGTERM. With SIGKILL, 99 of 100 jobs failed, against none under 0.4.0. |
| The three scripts `a-sigterm-to-shims…`, and `a_signal_to_the_shim_spoils_only_the_job_that_it_has` | That a job outlives a SIGTERM to its shim's process ID. It must still outlive `pkill sealrun`. |

### Less is covered

| Test | What was lost, and why |
|---|---|
| `worker-with-four-million-claims`, deleted; `many-freed-claims`, with 30 workers in place of 500 | They played workers through messages that are gone. A unit test frees 4.2 million keys of 512 workers, but nothing of that size runs on real processes. |
| `two-takes-collide` | Its verdict is stricter, but its forced interleaving went with the mirrors' claims. |
| The scripts that switch off the worker that spent a key | Most gained a worker that stays on to host the coordinator, since reagents now wait while that host is off. So they no longer have the default layout. |
| `a_result_goes_on_to_the_same_holders_after_the_relay_restarts` | It keeps its assertions, but for a sender that orders no fetches. A real worker may now replace a late holder, and two new stories allow it to send 32 pieces again. **That limit is not a property of the product**: 3 of 240 other set-ups sent 37, 56 and 732. The last was not traced. |
| The mutant `former-member-drops-at-once` | A scripted story catches it. It survived 331 random seeds. |
| Stories that use `with_work_sent` or `send_job_of` | Their task no longer fails by chance. Random seeds still have that. |
| The tests of a clone's one-slot task | The next job ran unasked. It must now wait for `worker resume`, and then run. So `a_fenced_copy_kills_its_task_before_the_clone_uses_the_slot` gives the original longer to let go. `cloned-machine-skips-the-rest` keeps the race. |
| `loopback-node-admits-anybody-through-a-tunnel` | It refuses a stranger on another machine, but by design no longer a local program that dials through a tunnel. |
| CI | Tests on real processes use the `ci` profile. No stage builds or runs the program with the release's link-time optimization. |

### The simulator's stories of a fleet's keys

These were rewritten for the coordinator. The check that no key starts twice, the limit on waits, and the races, cancels and frees after the storms are kept.
Lies, moves, recoveries and two more checks are new, and stories of restored nodes now demand a conflict. These parts are weaker:

- Every seed lost, restored or cloned a disk. Half of them now meet a lying relay instead. By the dice's weights, a node's disk is lost in 14% of seeds where it was 50%,
  and a worker is restored or cloned in 36% where it was 50%. Cuts from a mirror have under half their share.
- Every storm ends with both administrators storing the roster again and announcing it twice, even if nobody lied or appointed. So no storm shows that a fleet recovers
  with no administrator. After rival appointments, the story may also recover the coordinator.
- A conflict may now name the job's own worker, if another request had that key there. One story needs that, but all allow it.
- A calm no longer waits to see that no pause comes later.
- No scripted story has five nodes, or reboots two nodes within milliseconds. A hidden use of a ticket is now only scripted.
- The request that two processes send goes to the coordinator's own host, so that case is not tried on another worker.

## Open bugs whose scripts pass because they demand less

These failed under 0.4.0. That they pass now shows a stated limit or a remedy, and no fix.

- `worker-and-its-only-mirror…` asserts the second run.
- `failed-helper…`, `shutdown-that-reaches-the-task-first` and `task-sees-another-jobs-arguments` assert what happens, and the remedy.
- `node-cut-off-from-all-stays-ready` expects 200 from `/readyz`, and 503 only from `/readyz/quorum`. Its control is gone.
- `stalled-reader…` no longer demands that the command exit.
- `one-of-two-mirrors-lost-still…` and `a-step-waits-for-good-after-rotate-key` demand a safe wait where they demanded a run.
- Four scripts on SIGPIPE, reset signals, SIGKILL and R's clusters give their task a `daemons` line.

## Weaker at first, and mended after the reading

| Test | What had been lost |
|---|---|
| `a_restore_that_leaves_the_tripwire_out_is_noticed` | It was deleted. It is back unchanged, with a fix that makes it pass. |
| Three scripts in which a backup must not harm a job | Their backups no longer read the job's files. |
| Two stories of left jobs and new disks | They waited for the whole all-clear, whose census could hide a fault in the part under test. |
| The story of a replaced identity | It excused jobs that were only offered to a shim, and could still be recalled. |
| `resume-runs-a-second-plates-rows-again` | The plate that began with `--again`. |
| `following-the-advice-does-not-end-the-wait` | That other jobs run while reagents wait. |
| The Python package's tests | They ran on a wheel without assertions or overflow checks. |

Another model then read these mends, and found that each restores its check.
It also found that a fix for a hanging probe (b06dde32) had edited the wrong probe, which is mended.

## As strict, or stricter

- The outside scenes of moves and of restores of the worker's folder, and `idle_writer`. `restored_run_folders` keeps the old demand for six restores that reach the job.
- `restored_run_folders` now demands a wait for `worker resume` after both swapped folders, and then the same result.
- The tests of the first coordinator, and the set-up that `chores-lose-an-absent-workers-data` now shares.
- The tests of rushes, whose crowds join the only line that is left. Four tests of the other lines went with that code.
- CI keeps every lint, type check and test of 0.4.0's three scripts. An expected failure must now fail for its stated reason.

## Not checked

- The rewritten model of keys, and the simulator's mutants of keys, were compared only by name.
- Most mutants that were fitted to moved code are only known to apply.
- A mutant that never reopens a kept cancel survived, and was taken off the list. No test is known to catch that fault.
- The model of the coordinator's office lacks the founder's confirmation of the first host.

## The second reading: handovers, the roster's log and shared homes

This covers the changes from 6d15bd5d on. One model read those for the roster's log, and another read the diffs of the rest. Neither had written them.

### Made strict again

| Test | What had been lost |
|---|---|
| `frozen-nodes-serve…` and `dead-own-mirrors-serve…` | That the old mirrors hold their outcome back. |
| The simulator's chores | A handover excused an all-clear with fewer than three mirrors. |
| `a_left_job_outlasts_disks_that_are_replaced…` | Its mutant went with its code, and it could pass with no disk replaced. With three nodes or more, all must now be. |
| The mutant `segment-is-left-before-its-sync` | It was removed, since a rebuilt manifest hides it from its story. The sync was still there. A unit test now catches it. |
| `unknown_facts_…never_confirmed` | The product had lost that promise, and keeps it again. |
| `a_revoked_administrator_loses_office…` and `a_member_who_appoints_themselves…` | The first was deleted, and the second no longer tried a mirror. |
| The stories of offices, and two new tests of forks | They passed with their rules taken out. |

### Still weaker

| Test | What is no longer demanded, and why |
|---|---|
| `a_task_may_go_back_to_its_own_checkpoint` | Success without `rewinds`. It [makes a restore's calls](bugs/a-restore-of-only-a-jobs-output-goes-unseen.md). |
| `left-job-is-lost-with-two-disks`, deleted | A start, which [could be a second one](bugs/a-left-job-is-lost-with-two-disks.md). It never passed. |
| `login-for-one-relay-works-at-another` | Its mock left loopback, where [it still fails](bugs/a-login-works-at-another-relay.md). |
| `one-node-down-and-a-past-reboot…` | That a reboot heals in 5 s, which it never did. The script waits for the all-clear. |
| `cut-off-nodes-serve…` | That the far side serves nothing, which it cannot know to do. The job must now have only one outcome. |
| `a_queue_that_went_back_with_all_its_mirrors…` | An outcome. The checker lets that one job be `unknown`. |
| `dead-first-name-server…` | That a node works under a name that it was not given. |
| `mirrors_say_nothing_to_each_other…` and `a_trim_copies_no_result…` | They allow exactly a login's four datagrams, and the entries' signatures. |
| The simulator's reads of a roster | A read must show all that was confirmed only if the coordinator answered. A left `invite --replace` is not checked. |
| `a_new_or_restored_disk_has_no_vote…`, `no_concurrent_edit…`, `a_claim_that_came_in_time…` | A restored mirror answers, without a vote. A concurrent replacement is ordered, and the revoker told. A left use counts only if it is ordered in time. |
| The simulator's seeds and mutants | One seed in 40 went from the general story to that of absences. Eleven mutants of fleets now name unit tests. |

### As strict, or stricter

- 6d15bd5d keeps its control, in which a worker's key must take a key. 04d6ecbb starts the host later.
- The scripts that gained a hub or expect exit code 14, and the merged tests of successions and full rosters.
- The two stories that hold back handovers, and the story of a left job's copies.
- The tests that follow the outbox's new names, the outside check's new waits, and the fuzz targets.
- `a_commit_takes_one_round_trip…` keeps its limits, though its fake relay now says when a node is back.

Mutants that were only fitted to moved code were not run again, and nor were the large searches of the model of handovers.

## The last changes before 0.5.0

Three models that wrote none of them read these, and ran 17 scripts in both forms on 0.4.0. They found the rest as strict or stricter.

| Test | What is weaker |
|---|---|
| The outside scenes' `expect_work`, and the lab's `only-relay-wiped` and `mirrors-lie` | They end any pause after a gap, and demand none. So a missing or needless pause passes. |
| `copies-of-a-home-forget-nothing` and `a_tail_torn_at_any_byte_heals` | Their roll-back takes the outbox's attribute too, so none leaves it in place. |
| `holders_with_most_of_a_result_are_waited_for_through_a_stall` | It no longer draws a changed output. |

`a_relays_full_disk_delays_new_work_and_loses_nothing` copies its only mirror to a small disk before it begins. That set-up now demands the pause which follows, and
ends it. The rest is unchanged, and nobody else has checked it.

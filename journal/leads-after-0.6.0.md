# Leads that nobody has shown

The models that tested 0.6.0 left these. Each is a guess from reading, or was seen once.

## The tester of the core

```text
The record (0.6.0, an earlier tester's load and checker, 5 runs, no pools):
- 2,876 accepted jobs, 2,223 starts (770 reagents), 10,262 commands, 27,441 answers, 1,637 results compared, 846 fetches with the workers off.
- 197 faults: 27 clock steps of up to a year, 14 restores, 4 clones, 4 snapshots, 7 wipes, 8 moves of the coordinator, 48 kills, 28 power cuts,
  24 cuts, 16 reboots, 3 marks, 2 upgrades, 1 move of mirrors, 1 added node. One run had three hosts, and one had nodes of 0.5.0.
- No second run, lost result or wrong byte. sealrun-lab was not built, so a plain proxy that stalls and cuts stood in: nothing was replayed or corrupted.
- Violations: the left input on mirrors of 0.5.0 (a find). No all-clear after a move to own mirrors, taken for operator/a-cached-input-withholds-..., not traced.
  RUN-12 and DATA-26 on a worker that still ran 0.5.0. Five `bad_file` errors, put down to the harness opening an old home with the new program.
- Random walks (walks/*.txt are Python; SEED=n, on the rig): 9 over fleet commands (3 with both releases) and 4 over a host's chores with workers off
  (1 with workers of 0.5.0). The 11 that ran to their end had 545 steps and 741 starts, and no key ran twice. Two ended in the find about the all-clear.

Tried, and held:
- `relay eject` beside nodes of 0.5.0 mends a rotted copy. Sets and `--queued` left for a worker of 0.5.0 are refused.
- `--replace` of a job that failed because its worker left the fleet is refused.
- The earlier lead about `sealrun_institute_expiring_connections` on three hosts: it does reach 0, in a run of 24 s.

Only read:
- Agreement on tasks survives `fleet remove` and a new enrolment in the same fleet, so a returning worker may beat a new dispute, as in the upgrade's find.
- An order in a bulletin's hole may also be missed after `--recover` by another administrator (`is_outdone_by` looks only at revocations).
- Beyond 2,048 items of `reach`, a person who is left out of the list is never excluded, so mirrors may serve somebody whose grant on that worker was taken away.
- A draining node is never a mark's holder, and a full disk saves no mark. RELAY-4 names neither.
- At `max_keys`, `check` refuses a replacement, although it takes no new key.
- `relay forget` of a URL that no node has exits with 0.
- A newly appointed administrator can never rebuild a removed worker, so the fleet loses that power once the earlier administrators have gone.

Not tried: damage, TLS, quotas, floods (F1, F2), and clocks of a host's own mirror.
```

## The tester of the clients

```text
Seen, but not written up:
- Seed 142 (walks/lead-142.walk): both machines give `--again`, one of them offline, and their homes are synchronised. Then `--retry-failed` shows a failed row and says "no row has a job that can be retried". Untraced.
- A source fails while its keyed step's worker is off. `--retry-failed --leave` retries the source, but the step gets `key_taken`, and then `conflict`. A second `--retry-failed` mends it.
- A left source expires and is sent again. Its keyed step is then a `conflict` until `--replace`.
- A keyless step with a second job under a derived intent: with the worker off, `--retry-failed --leave` names its first job, says "1 row gets a new job", and makes none.
- A row is retried through a second sheet that shares it. `batch --cancel --resume` of the first sheet shows the old failure, and the retry runs.
- `batch --again` while the first run is queued, then `--cancel`: the first run still starts (the last round's lead, confirmed).
- A damaged file in `sheets-2` stops a keyless sheet, and `repair` says "nothing was damaged". The error's own advice was not tried.
- `delete ID --json` of a cancelled reagent that another machine has replaced and run gives no `replaced_by`.
- `batch --retry-failed --leave` advises "the same command without --retry-failed without --leave".

Only read:
- `check_moves` stops a key that is open elsewhere only for the same task and values. The reference says "any key".
- `batch` counts a reagent's move (`clear_moves`) before the plan, so a sheet that then sends nothing may bar a later `--replace`.
- `serve` answers 200, "has its receipt", for a key that was cancelled before it arrived.
- An open `events --follow` looks only at the newest 64 jobs, so those that `repair` brings back may take an hour.
- Python's `run(out=)` and `serve`'s fetch make no folder for an empty result, although the command line does.

Tried, and held: concurrent POSTs of one keyless job, and of one reagent to two workers; `serve` after another machine's replacement;
retries from three machines after 9 days; damage to each file of a small home; steps that take links, logs and odd names from
small, large and tree results; numbers spelt differently by `run` and sheets; moved inputs; a revoke and a new grant.
Not tried: the Executor beyond reading it, 0.5.0 homes, power cuts, and the last round's race in `events`.
```

## The tester of the operator's tools

```text
Seen by hand, with no script:
- If a pool's only host was given up, `fleet coordinator A B C` moves the coordinator, exits with 14, calls all three hosts not ready and advises `mirror vouch`. Only the dead pool is unready. (An earlier lead; it repeats.)
- An administrator of 0.5.0 sees pools and a shared coordinator as workers. `fleet remove cpu` needs no `--give-up` there, and `fleet coordinator cpu` and `fleet remove b+c+hub` succeed. Reagents went on.
- `fleet coordinator A B C --wait 20s` had not ended after 45 s under a coordinator of 0.5.0, and took 30 s after an earlier set of hosts had retired.
- `fleet pool` exits with 0 although its host runs 0.5.0 and cannot start it. The pool ran after the upgrade.
- While one node is merely down, `relay status` advises `reclaim --wipe` for listed workers that are gone for good; a running one was listed.

Only read:
- A first `fleet free` frees spent claims of any worker that is merely off, and cannot be taken back.
- A reload takes no new `token` if the same edit drops a URL from `relays` (`LinkConfig::covers`). The warning speaks only of relays.
- Deleting `fleet` on a coordinator's or pool's host and reloading checks no hosting.
- `worker pause` or `fleet pause` replaces the pause for an unsaved command, which a plain `resume` then ends.
- `kept --out` uses `fs::copy`, which may fill in a sparse file.
- `fleet admin --remove` and `invite --replace` should leave absent workers unrecoverable as `revoke` does.

Tried, and held:
- `eject` with a rotten copy of a left input, a pool's input or a tree, and with peers of 0.5.0.
- Replacing all three disks by the guide, with own mirrors, and with a left revocation, cancel and join while the coordinator was off.
- Rolling a worker back to a backup and the program of 0.5.0, and upgrading again. The new `worker` commands on a running 0.5.0.
- Retiring and rebuilding a pool's host or member, retiring a former one of three hosts, and enrolling a removed worker again.
- Token rotation: `expiring_connections` fell to 0 within 20 s of a reload (one worker, no pool).

Not tried: TLS and certificate renewal, the deb and units, zones, quotas, and a load with random faults.
```

## The testers of the fixes

- Members keep their children's keys for good, even after the pool's `forget-keys` or removal.
- A removed worker with a gap in its roster probably still starts cancelled jobs.
- A removed worker's saved keys may let a former fleet's administrator recover it after it has moved.
- A join of over 256 files that 0.6.0 saved has another digest now, so its repeat may be a conflict once its job is dropped.
- Two plates with an identical step share one job once its source is replaced.
- The renewal of `origin` does not hold up a reagent's start, so a crash at that instant can hide a restore in place.
- A lapsed child that cannot be vouched for still starts, and a set's cancel can give up a member's blocked output.
- A pool that carries an input cannot see the room that its host has promised.

# Runs of the fault tests

These are the runs of the fault tests, oldest first, with the limits that they missed.
[Testing](../docs/testing.md) says how to repeat them.

## The lab

Each figure is from one run of the command with no flags, unless it says otherwise, on a KVM guest with 32 AMD EPYC
vCPUs, 128 GiB and one virtio disk. During `chaos` and `disks`, other work shared the machine. The code is commit 6cd7d98,
except where another is named.

### `chaos`

200 workers, 1,000 users and 3 nodes get 20,000 jobs in 40 s. The proxies drop, replay and reorder 1% of messages each.
A worker is killed every 0.2 s, every other one with its keepers and tasks, a driver every second, and one node or all every 3 s. Jobs are instant or slow, keyed or
not, some cancelled and some with results of up to 5 MB. At the end the tape is played and every job is retried.
`--damage` also corrupts, splices, truncates and holds 0.2% of messages each, and cuts connections.

| Run | Kills: workers, nodes, drivers | Succeeded | Cancelled | Interrupted | Of those, never ran | Verdict |
|---|---|---|---|---|---|---|
| `chaos` | 192, 25, 40 | 19,784 | 173 | 43 | 15 | pass |
| `chaos --damage` | 192, 25, 40 | 19,784 | 179 | 37 | 18 | pass |

A job is interrupted without having run when its start was committed and the worker died, with its keepers, before the spawn.
In the runs above, every kill ended the worker's tasks. Their number rises with the machine's load. Side by side at a load average of up
to 300, commit 9e2d98e passed with 922 of them, and commit 8d14afa with 963.

### `disks`

20 workers get 250 such jobs a second through the same proxies, while the tape plays in a loop. Name cases to run only
those. At the end every job is retried, and every large result is downloaded again. All 13 cases pass.

| Case | What happens | Jobs | Interrupted |
|---|---|---|---|
| `worker-rolled-back` | The busiest worker gets an old copy of its disk, twice | 3,056 | 2 |
| `worker-damaged` | 4 KiB in the middle of its journal are zeroed | 2,097 | 0 |
| `worker-wiped` | Its disk is emptied, and `worker recover` rebuilds it | 2,048 | 2 |
| `worker-cloned` | A copy starts beside it; the original must stay fenced | 4,055 | 1 |
| `mirror-wiped` | A node comes back empty; then, with another node down, the worker is rebuilt | 4,346 | 1 |
| `mirror-rolled-back` | The same with an old disk | 4,595 | 0 |
| `node-killed` | One of three is dead for 10 s; receipts meanwhile take 137 ms at p99 | 4,511 | 0 |
| `node-frozen` | One of three is frozen for 10 s; 344 ms at p99 | 4,607 | 0 |
| `only-relay-wiped` | The only node comes back empty; then the worker is rebuilt from it | 4,174 | 0 |
| `nodes-replaced` | Two nodes join, two are drained and wiped; then the worker is rebuilt | 5,758 | 0 |
| `rolling-restart` | Each node gets SIGTERM and starts again | 4,211 | 0 |
| `mirrors-lie` | Three times, all mirrors go back to an old disk while all workers are killed | 3,888 | 13 |
| `mirrors-forge` | A stand-in for each mirror forges and replays replies | 4,797 | 0 |

Those mirrors lie by denying what they confirmed and granting old terms again. In `mirrors-forge`, a stand-in with each
mirror's key confirms what it has not stored, claims a rival with a forged entry and replays its replies; no worker may stop, and no job
be interrupted. Killing a process does not lose unsynced writes; the simulator does that too.

### `flood`

9,000 users queue 300,000 requests for 500 workers while the relay is down. One worker gets 30,000 of them, and already
holds 210,000 jobs (1.1 GiB). The relay returns and loses 1% of messages. From the first result on, each node is killed
once, workers other than the hot one crash, and newcomers submit to the hot worker and cancel.

All parties share one machine. The full outage passes. **The run with `--crash-hot` failed its limit on stalls**; other work had
about a quarter of the cores during it. The outage is 20 s by default.
With `--crash-hot`, newcomers also wait for the hot worker's restart, and their waits are not judged.

| Check | Limit | `--outage-s 1200` | `--crash-hot` |
|---|---|---|---|
| Jobs; worker crashes | | 510,205; 52 | 510,209; 54 |
| The checker's violations; jobs refused | 0; 0 | 0; 0 | 0; 0 |
| Memory of a worker; of a node | 256 MiB; 2 GiB | 193 MiB; 123 MiB | 193 MiB; 113 MiB |
| Wait for the outcome, p50 and p99 | | 14.7 s, 25.8 s | 19.2 s, 34.3 s |
| Longest time with records waiting and no commit, polled every 0.2 s | 1 s | 0.73 s | **1.11 s** |
| A newcomer's receipt and cancel, p99 | 2 s | 1.26 s, 0.75 s | 2.78 s, 2.52 s |
| Jobs interrupted; of those, never ran | | 9; 8 | 144; 126 |

**Later commits have run only on an overloaded machine, and failed the limits on time.** The checker found no violation. These runs were made
one after another, at load averages of 90 to 220, so they compare only roughly.

| Commit | Flags | Outcome, p99 | Longest stall | A newcomer's receipt, p99 | Memory of a node |
|---|---|---|---|---|---|
| 9e2d98e | none | 175 s | **27 s** | **47 s** | 444 MiB |
| eb1261d | `--crash-hot --history 30000` | 67 s | **7.1 s** | 13 s | 275 MiB |
| 8d14afa | the same | 48 s | **2.8 s** | 3.8 s | 142 MiB |

In the stall of 7.1 s, a node had just been killed and one of the other two mirrors was behind. Nobody is slowed down for the last
mirror of three, so commits have to wait for its queue once it is needed.

### `replay`

Two workers get 4,000 jobs a day for 90 days. libfaketime steps their clocks and the clients', which are 5 minutes ahead
or behind. The tape plays in a loop, and one worker restarts every 5 days. Each day, 1,000 jobs are retried an hour before
their 7 days end. Then the workers' clocks, and the clients', jump a year forward and back. Last come two storms of a
million replayed messages, at 20,000 a second: one alone, and one in spells that alternate with calm under 250 jobs a
second.

![Jobs retained, disk and memory over 90 days](replay.svg)

The run is of commit 2ce5572, at load averages of 30 to 300. **It failed two checks**: a node's memory rose for one day, and jobs were slower in
the storm. Both were measured while the machine was overloaded; commit 6cd7d98 passed them with 47 MiB and 1.01.

A figure is level if its highest value in the last 45 days is at most 1.25 times that of
the first 45, plus 2 to 64 MiB for space that is taken in large pieces. A disk may also grow by 6 KiB for each keyed result that
nobody has collected, and those may never outnumber the keys.

| Check | Measured |
|---|---|
| The checker, over 389,360 jobs and 86,000 retries | no violation |
| Expired requests that ran; fresh ones refused | 0 of 360; 0 |
| Journal writes caused by a million replays | 0 |
| Worker's disk, first and last 45 days | 111 and 137 MiB |
| Mirror's disk | 344 and 385 MiB |
| Worker's memory | 41 and 45 MiB |
| Relay node's memory | 102 and **216 MiB** |
| Key ledger, which grows up to its cap | 4,287 and 8,574 keys |
| Uncollected results past retention | 3,620 and 7,907 |
| Median job in a storm against calm; the limit is 1.1 | **1.59** |

The clocks of workers and clients are stepped only between jobs, and those of the relay nodes never.

## The simulator

Seeds 0 to 99,999 all passed at commit ae27897, in 373 s on 28 busy cores of an AMD EPYC. Earlier runs found
[faults](simulator-findings.md), of which one is not explained: a rolled-back worker with a wrong clock answered new requests with `unknown`.
The counts below are from seeds 0 to 299,999 at commit 3d5b478.

| In the 300,000 runs | Count |
|---|---|
| Jobs requested; spawned | 12,915,901; 9,093,639 |
| Forged or expired requests | 404,290 |
| Kills, stops and power losses | 4,200,069 |
| Partitions and cuts; pauses | 3,503,382; 699,347 |
| Failed syncs or writes; changes of disk space | 1,401,082; 699,616 |
| Worker cloned; rolled back; wiped and recovered; bit flipped | 187,291; 158,246; 62,788; 62,825 |
| Mirror wiped; rolled back; bit flipped; lying | 174,910; 137,345; 153,060; 1,509,848 |
| Copies fenced; new epochs | 131,379; 72,406 |
| Runs that dropped jobs behind the floor | 169,200 |

A fault is counted when it is arranged. Some then have no effect, such as the kill of a machine that is already down.

### Mutants

`mutate.py` applies each entry of `mutants.toml` to a scratch copy of the source, and prints the first seed that breaks a
promise. A stall does not count. The production code has no switch for any of this.

| Mutant | First seed | What broke |
|---|---|---|
| A start before its commit | 3 | P1: a job ran twice |
| A supervisor forgets a job before its outcome's commit | 56 | P1: a job ran twice |
| A deposit before its outcome's commit | 89 | P6: two receipts |
| A receipt before its commit | 7 | P6: two receipts |
| The floor is not raised | 0 | P1: both accepted and turned away |
| No mirrors: a start trusts its own disk | 6 | P6: a needless new epoch |
| No term record | 953 | P2: two outcomes |
| The term is not kept on the worker's disk | 782 | P1: both accepted and turned away |
| Logs compared by stored length | 9 | P6: output is gone, undelivered |
| A refill without the old members' agreement | 16 | P1: both accepted and turned away |
| A mirror replies before its sync | 225 | P1: a job ran, against its outcome |
| One mirror's word commits | 30 | P6: two receipts |
| Spent keys are forgotten | 6 | P1: two jobs had one reagent |
| Retention by the clock alone | 38 | P3: a result deleted while it was owed |
| A request's signature is not checked | 11 | P4: a forged request accepted |
| A retired mirror vouches during its refill | 147 | P6: two receipts |
| [Eight that delete output too soon](packing.md) | 1 to 154 | P6: output is gone, undelivered |

The seeds are those of commit 9eacf0f.

## The outside check

**One machine.** Three relay nodes, three workers and two users, at 50 jobs/s or `--rate`. Proxies drop 1% of messages, reorder and
replay 2% each, and corrupt, splice, truncate and hold 0.2% each. A round has fifteen faults:

| Fault | Targets |
|---|---|
| Kill, for a worker half of the time with its keepers | A worker, twice; a worker and a relay node together; every relay node; a worker and every relay node for 1 s, under two sheets of 400 rows; every relay node, and 4 s later a worker with a queue |
| Pause | A worker; a relay node |
| Roll a disk back | A worker, to before a revocation in the first round; a relay node |
| Wipe a disk | A worker, followed by `recover`; a relay node; a worker that was killed under a sheet, after users have collected from its mirrors |
| Stop | A worker, while users collect from its mirrors |
| Strand outcomes | Two relay nodes are killed as tasks end, so outcomes reach only the third. The worker loses its disk, and comes back with the other two |

**Separate machines.** Eleven virtual machines (AMD EPYC, Linux 7.3, ext4): three relay nodes with 4 cores, four with 8 cores
and six workers each, three with 8 cores and four users each, and the counter. Links use TLS, with round trips of 20 to 80 ms
to and between relay nodes. They pass through tunnels that use the machines' cores, and processors may differ by a factor
of 2. Each run offers jobs for 210 s. A thirteenth user is revoked on every worker, just after the backup below is taken.
Then come these 20 faults:

| Fault | Targets |
|---|---|
| Power cut, losing unsynced writes | Worker machines, four times; a relay node; all relay nodes at once; a client machine |
| Lost disks, with two of those cuts | Six workers restored from a 40 s old backup; six wiped and recovered |
| Partition, 10 s | A relay node, a worker machine and a client machine from the rest; one way, from a relay node; one way, to a worker machine |
| Pause, 8 s | A worker machine; a relay node |
| Full disk, 12 to 15 s | A worker machine; a relay node |
| Slow disk, 12 s at 50 to 100 IOPS | A worker machine; a relay node |
| Clock 5 minutes out, and back | A worker machine ahead; a client machine and a relay node behind |
| Machine destroyed, and replaced by an empty one | A relay node |

### Its results

One round at commit `34b82b1`, with `--rate 500 --seed 2`, on 12 cores of a busy 32-core AMD EPYC machine. It **passed**. The check has not
been run on separate machines at this commit.

| | |
|---|---|
| Jobs, with controls and the revoked user's | 48,471 |
| Faults of the round | 15 |
| Further faults: a worker's process ended under running jobs; a worker killed as it packs; a full disk | 28; 46; 2 |
| Commands killed | 179 |
| Starts counted | 48,377 |
| Jobs interrupted, each while its worker lost its keepers or its disk | 60 |
| Retries compared | 49,366 |
| Proofs verified | 616 |
| Results fetched and compared; others compared file by file | 597; 412 |
| Keys that several users contested | 88 |
| Bad requests; those whose first sending was shown to have had a path | 2,024; 1,633 |
| Long runs that outlived their worker's process; those that finished with no worker running | 20; 7 |
| Results fetched and proven with the worker off | 8 |
| Outcomes collected between a worker's kill and the loss of its disk, none of which changed | 135 |
| Tasks that exited with no majority, and whose jobs were only ever shown to end as `interrupted` | 4 |
| Requests made with no majority, none of which was accepted or started then | 4,018 |
| Violations | 0 |

[Earlier runs](outside-check.md#a-worker-that-is-off) found two faults. One is mended only in part: `--wait` does not limit the wait
for a home's outbox, so commands can overrun it in a home that is given more work than it can save.

## Fuzzing

`testing/fuzz/run [SECONDS] [TARGET…]` runs libFuzzer through cargo-fuzz, with assertions and overflow checks on and no sanitizer.
Checksums always pass in that build, so that changes reach the code behind them. Stored formats are fuzzed by editing
valid files. Each target ran for two minutes on one core of a busy AMD EPYC machine:

| Target | What it reads | Inputs | Crashes |
|---|---|---|---|
| `frames` | WebSocket frames, and the messages of parties and relay nodes | 8,565,595 | 0 |
| `messages` | Envelopes, requests, statements, mirror calls, entries and invitations | 8,670,364 | 0 |
| `archive` | Archives, which it also unpacks and verifies | 10,764,768 | 0 |
| `journal` | Segments and marks; the journal is then elected, appends and trims | 91,166 | 0 |
| `mirror` | Segments and the checkpoint; the mirror then serves a journal | 153,775 | 0 |
| `outbox` | A segment, which a client lists and repairs | 43,096 | 0 |

The runs of `journal` and `mirror` follow the fixes for four arithmetic overflows, two in each. All four took damage that a
CRC-32 misses. The tests whose names end in `under_a_good_checksum_is_damage` cover them.

At 34334cd all thirteen targets ran for 60 s each, from 11,000 to 6 million inputs, and none crashed. Claims, left items and loans were only decoded there,
and not fed to a mirror or a worker.

## At ae91080

One run each of the release build, at the same time on one machine, and partly beside other tests.

| Scenario | Verdict |
|---|---|
| `disks` | Passed. |
| `transfer --mib 1024 --downloads 5 --untimed` | Passed, with 1.013 bytes received for each byte. |
| `replay` | **Failed** three checks. No job ran twice, and no answer was wrong. |

In `replay` the worker's disk grew from 543 to 1,110 MiB between the halves, and the mirrors' from 768 to 1,544. That follows the keyed results that nobody
collects, 3,620 and then 7,907, but at about 135 KiB each. 0.2.0 passed. Each such result
[kept its file's whole length](results-in-place.md#files-that-never-got-shorter). Replays also slowed jobs 27 times, because
[one caller made the node linger](fewer-packets.md#one-caller-made-everybody-linger).

With both fixed (aa52b4f, optimised without link-time optimization, at load averages of 40 to 120), `replay` passed: 110 and 135 MiB on the worker, 316 and
320 on a mirror, and a median job of 11.0 ms in the storms against 11.2. An earlier run, with only the first fix, was given up when the machine's disk filled.

## A port that two labs shared

At 96ae11d, `promises_hold_while_processes_are_killed_and_messages_damaged` failed once. A proxy could not bind its port, which the lab had chosen and let go, and four workers
connected to whatever listened there. 212 of 600 jobs got no receipt, and none ran twice. By our reading, five workers had taken another scenario's mirrors, and lost them when it ended.
They logged no warning of that, which is not mended. The lab now keeps each port bound until it exits. A model that did not write this change found the test as strict as before.

## A story that no longer tampers

4e2f7a0 turned tampering with output off in the stories that stop a worker at each event or write, after they had failed. One asserts that no job is interrupted while the shims survive,
and a tampered output rightly interrupts one. A model that did not write that change read it: the assertions are the same, and the seeds still tamper with 4% of outputs. What is lost is
tampering together with a stop at every single point.

Two more stories now stop a worker at every event and write while half of its outputs are tampered with. They passed as they were written, but for a wrong first guess that
tampering interrupts a job in any story: one whose tasks leave no files has nothing to tamper with. The same commit had let a worker stop with `Error::Spill` in any run.
That is a failure again, since a worker no longer holds results back. The eased check of copies while nodes drain (29acc291) stands.

## Two scripts that failed at a load average of 90

`result-lost-with-only-the-workers-disk` failed once in its set-up, which needs a result on two given mirrors. By the code, the third stands in when a holder lags
by 25 ms, as it should. That script and one like it now set up again, twice at most, before their fault. A verdict is never retried.

`sheet-of-reagents-stalls-a-fleets-worker-for-others` saw a receipt take 6 s against its limit of 5, beside a dozen builds. Fourteen more runs under that load took 0.6 to 2.1 s.
The cause was not traced, and the limit stands.

## A partial run of the mutants at 22e45a00

`mutate.py --seeds 4000` was stopped after 44 of 315 mutants. It caught 39 and reported five as survivors. **That run did not try the other 271.**
None of the five was tried with the default of 20,000 seeds. The reasons below come from reading the code, except for the first.

| Mutant | Why it survived | What catches it now |
|---|---|---|
| `backup-without-a-check` | It no longer compiled. `mutate.py` reports that as surviving, and `--check` does not compile. Untried mutants may have the same fault. | Seed 39, once mended |
| `take-without-an-intent` | Takes that collide now withdraw and try again, so a race has a winner without intents. | `a_worker_that_goes_at_the_start_of_its_claim_keeps_no_key` |
| `a-mirror-forgets-claims-at-a-restart` | Peers and workers give the claims back. No story restarted every node while the key's holder was off and then demanded an answer. | `a_claim_outlasts_a_restart_of_every_node` |
| `a-rival-is-not-journalled`, `a-queued-job-meets-no-rival` | The look just before a start finds the same rival, so the job only ends later. | `a_queued_job_ends_when_its_worker_joins_a_fleet_that_spent_its_key` |

Each of the three new stories passed without its mutants and failed with them. They found no bug in the product.

## Changed tests, read by a model that did not write them

These were read, not rerun.

- `a_result_goes_on_to_the_same_holders_after_the_relay_restarts` has its old threshold and assertions, and no tampering, which rightly makes a new blob. It no longer meets both faults at once.
- `a_saved_cancel_is_void_only_if_…` now asserts whether its cancel was left. The first version took that for granted.
- The fleet's stories of a pause now also check its reason, and `spent-key-goes-to-a-second-worker-by-a-stale-mark` demands a refusal where it slept.
- `relay-that-hides-a-claim-lets-a-key-run-twice` stops the first worker, which would mend the claim. It is harder, and still an expected failure.
- `job-seen-running-is-running-for-ever` keeps all three earlier cases, each in a home of its own.
- `advice-to-say-again-reruns-a-sheets-keyless-rows` follows the new advice, and demands the same starts as the tester's script.
- `a_reagents_key_is_spent_for_everyone_in_every_spelling` is as exact, but of a weaker rule: any user may now learn the ID of a dropped job that spent a shared key.
- The set-up that is retried comes before the fault. It would also retry a result that had too few holders, so these two scripts could overlook a rare bug of that kind.

## Fault tests and upgrades before 0.4.0

These ran on one machine at load averages of 40 to 130, so the lab had `--untimed`: it judged the answers and the bytes, and not the waits. Each is one run.

| Test | Commit | Result |
|---|---|---|
| `transfer` (F3) | ef842f0f | Passed, at 1.019 bytes a byte |
| `transfer --rtt-ms 2000 --downloads 1` | 22e45a00 | Passed, at 1.014 |
| `replay` (F2), at full size | 22e45a00 | Passed. The storms slowed the median job 1.8 times |
| The same | ef842f0f | **Failed** one check: "replays caused a journal write". Disk and memory stayed level |

The lab restarts the workers with other clocks just before that storm, and a worker journals its lead over the mirrors' clocks 3 s later, whatever it is sent.
By the logs, the failed run's storm began about 2.3 s after the restart. We did not read the entry itself. The lab now waits 6 s first, and still allows no write in the storm.

A model that tested upgrades took loaded clusters of 0.1.0, 0.2.0 and 0.3.0 to 22e45a00 by the changelog's steps. Nothing was lost, no spent key ran again, and
each revocation held, also after recovery and new relay disks. It saw once, and did not script, that 0.2.0's `fleet revoke`, a local `allow` and
`fleet invite --replace` leave the old key a grant, which the upgrade keeps.

At b76c22b5, 5,000 seeds of the claims story and 4,000 of the fleet story passed. A run of 50,000 seeds was stopped for lack of CPU, with no count.

A model that wrote none of the code checked 12 records of runs under faults, six at ef842f0f and six at 83ca26b0: 34,819 commands, 11,596 accepted jobs and 540 faults.
No job or key ran twice, and no confirmed result was lost or changed. It found five bugs, which are all open.

## Records under faults at 915f1973

A model that wrote none of the code recorded every command and its answer while machines failed under load, and checked the record against the promises. The build had the `ci` profile
and every fix up to that commit. All runs shared six cores of a busy machine, and none was repeated to make it pass. The recorder is not in this repository.

**No job or key ran twice, and no confirmed result was lost or changed.** One run with a stepping clock [failed its check](#expired-requests-ran-after-a-clock-took-back-a-jump).

Each of five runs had three workers in a fleet, two outside it, and twelve threads of users for 120 s. The faults were kills, pauses, reboots, power cuts that drop unsynced writes,
partitions, full disks, and disks that were wiped, restored, rolled back or cloned, one at a time. Some links also dropped, replayed and damaged messages, and some commands were killed.
Afterwards, nodes' disks were replaced in turn, every worker was rebuilt from its mirrors, and results were fetched into new homes.

| Run | Commands | Accepted jobs | Interrupted | Faults under load | Disks wiped afterwards | Results compared | Violations |
|---|---|---|---|---|---|---|---|
| Three nodes | 5,424 | 1,416 | 3 | 42 | 14 | 2,580 | 0 |
| More faults of disks, and fewer others | 5,218 | 1,310 | 0 | 20 | 14 | 2,215 | 0 |
| Contested keys and cancels | 4,878 | 974 | 2 | 37 | 14 | 1,228 | 0 |
| Four nodes | 5,439 | 1,516 | 0 | 25 | 10 | 2,734 | 0 |
| A lab's own mirrors too | 5,836 | 1,558 | 2 | 36 | 14 | 2,965 | 0 |
| All | 26,795 | 6,774 | 7 | 160 | 66 | 11,722 | 0 |

| Promise | What was checked |
|---|---|
| P1 | A counter outside the workers has one start at most for each job, intent and key. All 652 spent keys that went to another worker were conflicts. |
| P2 | Each accepted job has one outcome, which agrees with its task's own report. Only a crash or a disk's fault interrupted one. |
| P3 | All answers about a job have the same digests, also in 2,134 fetches with every worker off. |
| P4 | Nothing ran that was refused, unapproved or sent after a revocation. Another run, below, forged and replayed requests. |
| P5 | Saved files, logs and inputs have the hashes that the task reported. |
| P6 | The above hold across the faults, left jobs were taken, and every queue drained. |

The recorder was fitted to the product in two ways. A lost disk now includes the run folder, and a restore restores, loses or keeps that folder at random. While the coordinator's
host is off, a spent key may wait, and must be a conflict once the host is back; 120 were tried so. The checker caught all 16 errors that were planted in a record.
Two trial records on earlier builds had no violation either.

Two more runs, with 574 jobs, replaced or retired nodes' disks at the first all-clear while workers came and went. Both held. In another, a client with none of sealrun's code sent
11,786 requests over 20 faked days, many of them forged, held back or replayed. Only the 1,200 good ones ran, once each.

### Expired requests ran after a clock took back a jump

That client's second run stepped only the worker's wall clock: a day ahead twenty times, and back nine times, by 5 minutes to 30 days. **It failed: 25 requests ran whose deadlines the
worker's time had passed.** Two repeats with more logging, whose random choices differed, had 19 on this build and 15 on 0.4.0. With fixed steps and no other fault, both had 12.

So it is no regression. It fits [the rule](../docs/spec/protocol.md) that a jump which is taken back, and which the mirrors never showed, does not count against a deadline.
We did not trace each request. The check judges by the worker's time, so it and that rule disagree, and neither was changed.
[A later check](bugs/expired-requests-seem-to-run-after-a-clock-takes-back-a-jump.md) judges by true time.

### What these records do not cover

- F1 and F3 at their sizes, months of F2, results over 50 MB, waits, and separate machines.
- A relay or mirror that lies, two disks lost at once, and nodes that return after they were forgotten.
- Moving the coordinator, or recovering it on another worker. Its host was only killed and rebuilt.
- Restores under a running task, and tasks that leave processes behind.
- Upgrades, mixed releases, edited sheets, synchronised homes, the Python package, Windows and macOS.
- Retention under this load. Signatures were checked independently only in the runs with faked days.

The README's known issues lie in these gaps, so the records say nothing against them.

## Records under faults at 80b28cb7

The checker wrote none of the handovers, the roster's log, the zones or the shared homes, but did write `batch`'s note of sent rows. The build was lightly optimised, and the machine
was busy. Each run was made once, with a new seed, and **none has a violation** of [the promises](../testing/outside/promises.md) that it checks.

| Run | Seeds | Record |
|---|---|---|
| The outside check's load | 204111 to 204113 | 39,026 jobs, 43,986 retries, 3,845 fetched results, 3,933 proofs and 9,131 forgeries |
| Its 99 scenes, with transfers of 256 MiB | 204110 | 2,214 checks and 2,725 starts |
| A fleet under a host's chores, on 6 nodes and on 3 | 204114, 204115 | 3,637 jobs, 78 faults, 1,393 results fetched with every worker off and a zone dark, and 653 synchronisations of a home |

The last is a script that is not in this repository. Three of its seven workers stay off, and the others, with the coordinator's host, are killed or switched off at random. Nodes in three zones
are replaced, rebooted, vouched for, restored and given new disks, and the coordinator is moved and rebuilt. Users race for keys, cancel and leave jobs, one is revoked, and two copies of a home
repeat each other's sheets under `rsync -au`. Two absent workers then return with an empty disk and an old one.

These records do not cover F1 and F3 at their sizes, separate machines, unequal disks, mixed releases, or a relay that forges replies.

### Earlier runs

- **At 96688ae7 a sheet's five rows ran twice** in one of two runs of that script, because [rsync took back their requests](bugs/rsync-takes-back-a-homes-last-second.md).
  With only the note of sent rows, four more runs lost the requests of ten sheets, and stopped each repeat. At 80b28cb7 no sheet was stopped.
  The first two runs also raised seven false alarms: the script did not repeat pending cancels, and sent one key to two workers at once from one home. It now does the first, and sends those in turn.
- **At 0b10bd2a the load's seed 203513 crashed** on an overloaded machine. Commands queued at a home's lock for longer than their 10 s, and the recorder did not expect Python's `HomeLocked`, which it now records.
  The seed was not run again. Its 15,914 starts include no second one, but the record lacks the final repeats, so it cannot show that every job ended. Three findings that looked like wrong answers
  came from that too, as the record and the workers' logs show. Seed 203511 and the scenes passed there, and 203512 was stopped to make room for the later commit.
- At 96688ae7, thirteen scripts of a host's chores held unchanged. In the one with unequal disks, two small disks stayed at 1% while a large one reached 89%, with 12 workers.

# Checking from outside

The simulator and the lab share the implementation's types, and so its assumptions. This check was written from the promises
and the manual alone. [The manual's page](../docs/testing.md) has the method.

## Choices

- **The counter is a UDP server, and the task waits for its answer.** A file on the worker's machine would be lost in the
  same power cut that might cause a second start. A nonce made by the task tells a resend from a second start, and since
  the task also prints it, a result can be tied to the start that made it. No other design was built.
- **The last retry comes from a new home.** The first home would answer from its own outbox, and prove nothing about the
  worker. If a worker has forgotten a job, this retry runs it again, and the counter shows it.
- **Proofs are sampled.** Each takes a process of its own. Other sheet rows are compared by their digests.
- **Bad requests come from a second client.** The command line cannot send them, and a proxy that damages sealed messages
  tests only the seal. So the first runs left most of P4 to the project's own tests. The client was written from the protocol
  pages, and worked at its first run. Those pages do not say which draft of `DeriveKeyPair` is meant: of three readings, the
  vectors matched the labelled SHAKE256 one.
- **Each batch of bad requests ends in a valid one.** A worker is silent about what it cannot decode, and so is a broken
  test. The control is built by the same code and follows them down the same connection. It has no key, since a spent key
  would stop a replay that the job's ID had let through.
- **The revoked user ignores the card.** The command line sees that the grant has gone and sends nothing, so the earlier
  check never put the question to the worker.

## Can the rules fail?

`testing/outside/lint` gives the checker one lie for each rule. The rules for bad requests were also tried against real workers, in one
run with three changes to the recorder:

| Change | The checker reported |
|---|---|
| Every forgery was left valid | Starts of all 23 forms |
| Each replay was signed again with a new nonce | 36 requests that started more than once |
| A user was taken for revoked on a worker that still allowed them | 8 starts, and the grant's return |

No worker with a deliberate fault was run against these rules.

## Runs

| Code | Where | Jobs | Ended with no receipt | Other violations |
|---|---|---|---|---|
| About `ff4ee55` | One machine | 1,280 | 13 | 0 |
| The same | Separate, 250 jobs/s | 52,031 | 67 | 0 |
| The same | Separate, 2,500 jobs/s | 548,900 | 407 | 0 |
| `3b9770f` | One machine, 2 cores, two runs | 2,613 | 57 | 0 |
| `4f671f0` | One machine, four runs | 12,417 | 134 | 0 |
| The same | Separate, 250 jobs/s | 54,544 | 67 | 0 |
| The same | Separate, 2,500 jobs/s | 525,382 | 265 | 0 |
| `2cf34d5` | One machine, five runs | 14,552 | 0 | 0 |
| `95cce76` | Separate, 250 jobs/s | 54,458 | 0 | 0 |
| The same | Separate, 2,500 jobs/s | 522,869 | 0 | 0 |
| `10e54d8` | One machine, two runs, with bad requests | 4,216 | 0 | 0 |
| `6bf86d9` | One machine, three runs | 92,980 | 0 | 0 |
| The same | Separate, 250 jobs/s | 56,576 | 0 | 0 |
| The same | Separate, 2,500 jobs/s | 527,462 | 0 | 0 |
| `5d565ee` | Rehearsal, whose record was lost | Unknown | Unknown | **At least 1, cause unknown** |
| The same | One machine, 50 jobs/s | 7,107 | 0 | **1 proof with no request** |
| The same | One machine, 500 jobs/s | 42,276 | 0 | **1 such proof; 1 result lost with a disk** |
| The same | One machine, four runs | 321,831 | 0 | 0 |
| The same | Rehearsal, 2,500 jobs/s | 210,757 | 0 | **1 such proof; 4,180 rows in an outbox that the recorder damaged** |
| The same | Rehearsal, killing children before parents on purpose | 211,604 | 0 | **1 command that the fault killed** |
| The same | Rehearsal, four runs | 234,859 | 0 | 0 |
| `7ab6d31` | One machine, five runs | 333,273 | 0 | 0, with 3 results excused |
| The same | Rehearsal, three runs | 337,090 | 0 | 0 |
| `6cd7d98` | One machine, three runs | 82,827 | 0 | 0 |
| The same | Separate, 250 jobs/s | 56,263 | 0 | 0, with 1 result excused |
| The same | Separate, 2,500 jobs/s | 523,918 | 0 | 0 |

A rehearsal is the procedure for separate machines, on loopback with TLS, for 63 to 147 s. It has 15 of the 20 faults: kills
stand for power cuts and pauses for partitions, and no clock or disk speed is changed. Results are excused by
[the change to rule 12](#its-own-mistakes); the first two were judged by its weaker form.

A job with no receipt is reported again, as a mismatch, if its proof is taken later. Those reports are not counted here,
and only the first ten of each run were printed. In the first run on separate machines the replacement relay node could not
be started, so that run ended on two nodes.

## What it found

- **A job could end with no receipt.** If the outcome arrived first, the client reported it and sometimes exited without
  the receipt. One home of the first run then printed a proof with `"receipt": null`, which `verify` accepted. Nothing ran
  twice, but the first promise says that the client holds a receipt. The rule was kept as it was, and since `e63aab4` the
  client holds an outcome back until it has both.
- **A replaced relay node was not always taken at once.** Many workers first shrank to two mirrors, and added the new one 22
  to 30 s later. Either of the two could stall them in that time. At `95cce76`, all 24 went straight to three, in both runs.
- **The manual** had no format for proofs, which was guessed from a sample. It also warned against restoring a mirror's
  disk, while promising that any one disk may be restored. The check restores one in every round, with no harm seen.
- **No bad request ran,** of 28,773 on separate machines. Workers called the wrongly signed ones invalid, refused the
  expired ones, and said nothing about calls that they could not decode. A stranger's own request, and one under a grant
  that never existed, got *not now*, as the protocol says.
- **`fetch --json`** gave `stdout: null` for a short text output when the result was a blob. No rule checks this.
- **A proof could lack its request.** In a home that had not sent the job, `proof` with no relay in reach printed
  `"request": null` and exited 0 with no warning, and `verify` accepted that. The worker still had the request. It struck 3 of
  18,893 proofs at `5d565ee`. The rule was kept, and since `a78f890` the command fails instead.
- **The manual left out two ways to lose something between a task's exit and its outcome.** A large result goes with the
  worker's disk if the mirrors do not yet have it. And a plain crash while 500 MB was being packed gave `interrupted` with no
  exit code, in three tries of three, although `status` had said that the task had exited. Both are now listed as exceptions.

## The violation that was lost

A rehearsal at `5d565ee` reported a violation, and the machine went down before anyone had read its record. What it was cannot
be known. Twelve more runs of that commit, with 1,028,434 jobs, gave four kinds of failure, and it may have been any of them or
none: the proof with no request (though that crashed the checker of the time), the result lost with a disk, the outbox that the
recorder damaged, and a command killed before its recorder. In none did a job start twice or an outcome change.

The rules that were new in that commit reported nothing, and only rule 19 applies in a rehearsal. Since random kills seldom
test it, 133 commands were killed just after their early folder appeared. Of those, 129 jobs succeeded and were saved again, and none
left the folder behind; the other 4 were interrupted.

## Its own mistakes

Its first run passed `jobs` two options that exclude each other. On separate machines, one verdict was first taken with a
client's record missing, and called that client's jobs unasked for; another stopped at a job left in a home by the run
before. Both were judged again from the same records, with nothing rerun.

At `6bf86d9` the WebSocket library logged one internal error, "stream ended", in a recorder on separate machines. The
recorder carried on, and every one of its jobs was settled.

**It damaged a client's outbox.** In a rehearsal on loopback at `5d565ee`, with TLS, 4,180 rows without keys got no final
answer, because their home reported damage at byte 0 of a segment. The segment's first 24 bytes had become a TLS alert. The
Python package had that file open in the recorder's process, and the recorder's WebSocket library closes a socket while
its second thread is still inside OpenSSL, which then writes the alert to whatever has taken the descriptor. With none of
sealrun's client loaded, and each `write` delayed by 5 ms under strace, the alert reached an unrelated file 8 times in 1,550
connections. The recorder now drives the protocol from one thread, and that test gives 0 in 3,144. With the package as the only
TLS client, it gave 0 in 954. No rule was changed.
The client did as the manual says: it stopped, named the file and offset, and ran nothing twice.

**Rule 12 asked for too much.** It took any job with an exit code to have its whole output. At `5d565ee` a worker was wiped
0.13 s after it had started a task that made 3.7 MB. The exit had been committed and the result had not reached the mirrors, so the
job was signed as interrupted, with exit code 0, no output and a note that said why. No design could have kept that copy,
though the manual did not list the case. That run failed. The rule was first changed to excuse such a job on any worker that had lost a disk, which
a second model found too weak: a plain crash of that worker would have passed. It now needs a recorded loss of that worker's disk
within 10 s of the counted start, and before the outcome was signed or seen. The report counts these jobs.

## Silence that passed for an answer

The proof with no request was one case of a class: the client asks briefly, hears nothing, and prints what it has saved. Reading every such
place found more. We had guessed that saved facts are always safe to show, since they are signed. They are true, but may not be all.

| Case | Choice |
|---|---|
| An old refusal stood for its key, which another machine had since run | Fail unless the worker answers (4a48e75). A warning would still have printed "never will". |
| A proof with no outcome; a large result with no listing | Say so, and go on (4a48e75). The rest of the answer is right. |
| An empty log overtook the outcome | The worker answers for an ended job with its statements (ba800bb). Sending both would still race when they travel apart. The price, by reading: with most mirrors away, `logs` of a job that has just ended fails after 10 s. |
| The log of a request that turned out to be a repeat | Wait for the worker's word on the request first (6cd7d98). |

## The last runs on separate machines

This table is for rules 1 to 22, at commit `6cd7d98`, with each rate run once and eleven faults in a round on one machine.

| | One machine | Separate, 250 jobs/s | Separate, 2,500 jobs/s |
|---|---|---|---|
| Jobs, with controls and the revoked user's | 82,827 | 56,263 | 523,918 |
| Faults | 55 | 20 | 20 |
| Commands killed | 183 | 1,320 | 1,282 |
| Starts counted | 82,280 | 54,478 | 521,945 |
| Jobs interrupted, all on workers that crashed | 590 | 18 | 286 |
| Retries compared | 89,630 | 61,782 | 535,805 |
| Proofs verified | 917 | 4,515 | 4,493 |
| Results fetched and compared | 883 | 4,346 | 4,325 |
| Of those, large ones under load | 260 | 460 | 411 |
| Large results that went with a disk before their outcome was signed | 0 | 1 | 0 |
| Unsigned requests | 524 | 2,492 | 2,488 |
| Wrongly signed | 917 | 4,361 | 4,354 |
| Downgraded | 917 | 4,361 | 4,354 |
| Misdirected or expired | 655 | 3,115 | 3,110 |
| Requests of the revoked user | 46 | 1,205 | 1,204 |
| Controls | 131 | 623 | 622 |
| Replays of a control, answered | 350 | 1,690 | 1,680 |
| Bad requests that were accepted or ran | 0 | 0 | 0 |
| Second starts, signed results that changed or were lost, jobs that never ended or had no receipt | 0 | 0 | 0 |
| Verdict | Pass | Pass | Pass |

The first column adds up two rounds at 50 jobs/s, two at 250 and one at 2,500, on a shared 32-core AMD EPYC machine. It includes
2,000 rows sent into an outage, 2,000 with `require_key` under a crash, and 12 attempts to read a job by keys that may not.
For 322, 575 and 460 bad requests, the control's first sending went unanswered, so only their later replays count.

On separate machines:

- One task had exited when its worker's disk was lost, and its large result had not reached the mirrors. The job ran once, and
  was signed as `interrupted` with no output. That is a [known exception](../docs/spec/guarantees.md#exceptions).
- The slowest 10 s under load had 100 and 935 starts a second. 4 and 9 `add` commands failed. Work that was not sent under
  load was first sent in the settling step.
- On the two client machines with true clocks, 33 and 32 fetches of 18 to 36 MiB were open when a fault struck, counting
  those that were waiting for their job. The longest took 11.9 s.

## A lab's habits

The check had one user on each key, one file in each result and no disk that filled. Rules 23 to 32 add those.

- **The tag fixes every byte that a task writes.** The older rule compared a result with sums that the task printed into that same
  result, so it could not miss a file that was never listed. A list sent to the counter would not fit a datagram.
- **A request that is only asked about is never sent at all.** Comparing the time of a start with the time of a `wait` would need
  two machines' clocks to agree.
- **The new rules use only the command line**, so they do not depend on the wire's version.

| Code | Rate | Jobs | Shared keys | Kills while packing | Violations |
|---|---|---|---|---|---|
| `a06a865` | 250/s | 9,278 | 33 | 18 | `worker kept` was missing; a job that filled the disk did not end |
| `219c478` | 1,000/s, three rounds | 124,157 | 121 | 17 | That job; a replaced identity downloaded a result just after `rotate-key` |
| `3eb7c90` | 50/s and 500/s | 21,786 | 70 | 43 | That job, in both, by a rule that was wrong |

**Rule 31 asked for too much.** It wanted a job whose task had filled the disk to end by itself. In that trial another program holds
most of the disk, so the fault may pass, and the worker is right to wait and say why. The job must now end or give that reason, and a
cancel must end it while the disk is still full.

Single trials outside the check found more. A task that filled its worker's disk, or a result larger than the mirrors, could not be
cancelled and stopped all other work. A program that was missing for a moment spent its job's key. A background writer in `TMPDIR` was
killed under a `succeeded`. A key in mixed case from the last release ran again in upper case. None of these recurred at `3eb7c90`.
A mirror that was down during `rotate-key` still served the old identity there, while the worker was off.

## A worker that is off

Any job of a killed worker was allowed to be `interrupted`, nothing was demanded of the mirrors, and no result had the size that travels
ahead of its commit. Rules 33 to 36 add those. They were written from the manual; the client's outbox was read afterwards, to mend it.

- **An outcome is replaced on purpose.** A random kill seldom falls between an append and its commit. With two nodes down that gap lasts for
  seconds, and those two then decide the job without it. The check cannot see whether an attachment reached its client, only that none was shown.
- **A run fails if it misses a rare situation.** In the first run a home had forgotten its worker, and never searched the lone mirror.
  That run passed, so a sighting in that gap is now demanded.

| Code | Seed, rate | Jobs | Result |
|---|---|---|---|
| `e9ccd4f` | 1, 100/s | 18,698 | Pass, without the search of the lone mirror |
| The same | 2, 500/s | 73,209 | **199 commands ran 120 s past `--wait`**; no other violation |
| `516a1cc` with merged indexes | 4, 500/s | About 52,000 | No verdict: the Python package was an older build. No command hung |
| The same | 5, 30/s, two rounds | Not counted | No verdict: **a worker would not start again** |
| `eb1261d` | 2, 500/s | 59,881 | Pass |
| The same | 6, 50/s, two rounds | 17,751 | Pass |
| `34b82b1` | 2, 500/s | 48,471 | Pass |

Two more runs were stopped by hand, one for lack of disk and one because its build had been given up.

**A queue for the outbox.** The overruns were all in two homes, each with about 270 MB of history; one had 253 segments. There `jobs --open` took a median
of 103 s, and in a new home `jobs` took 0.03 s. Every lookup searched every segment's index, under the lock. Alone, on a copy of that home:

| Lookup | `jobs --open` |
|---|---|
| Bisect each index | 1.0 to 1.2 s |
| Start at the hash's expected place in each | 0.54 s |
| Merge the indexes once that is cheaper (chosen) | 0.38 to 0.40 s |

Unacknowledged reports were mended at the same time (6ddeb95), and the machine was less busy, so the pass cannot be credited to the merge alone.
The wait for the lock still has no limit.

**A lock that outlived its worker.** A worker was killed 50 ms after its start, and its successor at once found the folder locked. The likely
cause is a keeper that had not yet reached its exec, and so shared the lock. That was not reproduced. Since `34b82b1` a worker waits briefly for the lock.

## Situations by construction

CI failed with "no outcomes collected between a kill and a wipe". The sweep's first job had ended 0.14 s before the kill, and a deposit may
wait 250 ms. A search of the worker's journal for the rows' mailbox tags found none before the kill and all 200 just after the recovery, so
the product had kept its promise. The story had counted on a slow machine.

| Option | Why not, or why |
|---|---|
| More rows, or a sleep | It moves the race to a faster machine. |
| Drop the requirement | The run could then pass with nothing collected. |
| Tasks wait at a gate that the story opens (chosen) | The order of events no longer depends on speed. 50 rows now end 11 s and one commit before the kill, and all 50 must be collected. |

Every other situation that the check demands was rebuilt in the same way. The run then passed on 32 busy cores (2 minutes), pinned to 2 cores,
and with a debug build. The limits that remain only detect hangs.

Four rules asked for more than the manual gives. The first two were found by reading, and the others on separate machines:

| Rule | What was wrong | Now |
|---|---|---|
| 12 | An outage counted towards the 10 s in which a result may go with its only disk. | Only seconds in which that worker started a job count. |
| 26 | A 2 s timeout could come before a task's report. | A job that timed out needs no count. |
| 12 | A power cut 1.4 s after a task's exit took 9 of 25 MB. The job was `interrupted`, with a note. | That is excused only for a cut that `judge` is told of. |
| 27 | A background writer met a full disk after its task had exited with 0, so the job succeeded with less than was due. | The writer tells the counter, and only that excuses it. |

## Scenes

Retention, clones, lying mirrors, quotas and fleets do not fit one shared load: each would excuse what the other rules forbid. So each has a
relay to itself, and judges as it goes.

- **Mirrors lie through their disks.** A mock that speaks as a mirror would have to follow the wire. Instead the real nodes get old stores, one
  another's stores, and bytes that are XORed with a multiple of CRC-32's polynomial, which no checksum sees. Forged replies stay unchecked here.
- **A revoked user's client is not trusted to try.** The command line stops once the card shows no grant, so the check's own client signs under the old one.
- **The sandbox scene was run once with `sandbox = false`**, and failed 12 of its checks, as it should.

The scenes found one fault, in 7 runs of 7. When a clone took over from a busy worker, the first copy looked for its rival's entry a few milliseconds
too early, and did not look again for 10 s. The clone starts jobs after 4 s, so both had one instrument for 6 s. No job ran twice. An outbid worker
now looks every 0.5 s.

One run met a full disk by accident: the machine's had 454 MiB free. The mirrors dropped large results that had been collected, two workers then lost their
disks, and four results could not be fetched again. The design allows that, but the guarantees did not say so. The scene `dropped_for_room` now holds the
mirrors to dropping nothing else.

A review then narrowed all four excuses. A full disk or a power cut may only shorten output, no result may stay unstored for over 25 s in all, and some
task must be seen to run into its timeout.

## Release 0.2.0

These are single runs of release binaries at `9dcf9df`, on virtual machines (AMD EPYC, Linux 7.3, ext4). **All three passed.** The Python package took no part.

| | Separate machines | One machine of 6 cores | Scenes |
|---|---|---|---|
| Jobs | 66,650 | 9,141 | 40 scenes, 417 checks |
| Starts counted, none of them a second one | 65,723 | 9,034 | 1,092 |
| Retries compared | 70,794 | 10,177 | |
| Proofs verified | 2,469 | 612 | |
| Results fetched; others compared file by file | 2,393; 741 | 592; 478 | 2 GiB up and 2 GiB down, each resumed |
| Keys that several users contested | 428 | 84 | |
| Bad requests; their replays | 9,844; 25,944 | 1,955; 5,244 | |
| Commands killed | 834 | 168 | |
| Results that one of the excuses above covered | 0 | 0 | |

The one machine had its round of 15 faults and 2 full disks. Besides, a worker's process was ended 34 times under running jobs, and a worker was killed 51 times as it packed.

The separate machines were nine: three relay nodes and three with three workers each (3 cores), two with three users each (6 cores), and the counter.
Links had TLS and 20 ms of added round trip, through tunnels that use the machines' cores. Users offered 300 rows and 6 single jobs a second for 215 s. A seventh user was
revoked just after a backup, on six workers through their fleets. Then came these 21 faults:

| Fault | Targets |
|---|---|
| Power cut, losing unsynced writes | Worker machines, five times; a relay node, twice; all relay nodes at once; a client machine |
| With three of those cuts, a lost disk | Three workers restored from the backup; three wiped and recovered; a relay node emptied |
| Partition, 9 s | A relay node; a worker machine with a client machine; one way from a relay node; one way to a worker machine |
| Pause, 8 s | A worker machine; a relay node |
| Full disk, 14 s | A worker machine; a relay node |
| Slow disk, 80 IOPS | A worker machine, up to its power cut |
| Clock 5 minutes out, and back | A worker machine; a client machine |
| Processes killed, with their tasks left running | Three workers |

389 jobs were interrupted, all on machines that lost power. Five tasks failed by themselves on the full disk. Two earlier runs had the same faults. The first, of 66,543 jobs,
showed the two wrong rules above, and the second, of 66,547, passed.

## Release 0.3.0

The check of 0.2.0 passed while results could be lost, because it took the manual's exceptions as given. So a model that wrote none of
the code listed the promises again, judged [each exception](../testing/outside/promises.md#the-manuals-exceptions) against them, and
added rules 75 to 80, in 16 scenes.

**The two loosened rules are back.** Rule 12 allows 10 s in all. Rule 30's identity is replaced amid the relay's faults, and its thief
now goes on trying until they end.

These checks asserted what 0.3.0 withdraws, and were replaced:

| Rule | Was | Now |
|---|---|---|
| 3, 18 | A revoked user gets their earlier outcome at the end. | They had it before the revocation, and must not get it again. |
| 40, 66 | A revoked user sees their running job succeed. | They do not. The owner or the name's next grant does. |
| 40 | A replaced key's queued job ends by itself. | It is suspended, does not start, and runs when the successor repeats it. |
| 30, 39, 41 | All three mirrors get a large result. | Two do. The mirror that is away, lies, is damaged or is retired is one of those. |
| 31 | A fourth result does not fit the quota. | A fifth does not, since each takes two mirrors of the three. |

It found these:

| Violation | How it showed | Fix |
|---|---|---|
| A job `succeeded` with 400,000 of its 600,000 bytes. | A backup was written over the folder within a second of being taken. | baa7a35 was not enough: a restore that skips unchanged files still did it, in 4 runs of 6. 67691b0 learns of restores from the kernel. |
| A token's revocation was lost with one disk. | `relay token revoke` exited with 0 when only its own node had saved it. | 825aa67 waits for most nodes. |
| A result of 1,000 MiB was lost, although each disk went only when every status allowed it. | No status showed that blobs were still being copied. With 100 MiB the copy won the race. | 004c2ee shows `short_of_copies`. |
| An uncollected result of 60 or 90 KiB was lost with the worker's disk, and shown as `expired`. | In 13 of 50 runs of five weeks on a disk that fills. A compacted entry named results that no one mirror had all of. | a1684b8 puts them together from several. 16 runs of 16 then passed. |
| Four `status` commands hung for 130 s, and 1,490 others failed with `home_locked`. | Two homes each took 150 rows and 6 commands a second, with a debug build on an overloaded machine. | None. `status` still waits for the home's lock without a limit. The same load passed on the final release build. |

Three exceptions in the manual went beyond the promises. They were found by reading, and no scene here reproduces them:

- A mirror that returned over 7 days after a deletion could serve that blob. e98bec9 fixed that.
- After two racing uses of one invitation or key, one lost disk could undo the use that was confirmed. 7bd3237 fixed that.
- Logs more than 128 KiB past `max_output` are dropped, and not kept on the worker. The job fails. ed1a4de fixed that.

The new scenes were wrong at first. They expected small jobs to be accepted on full mirrors, and a request to outlive its
deadline by weeks. They fetched a result twice, although it may expire after the first time. That mistake looked just like the
loss above, which was told from it only by fetching each once. They also filled the worker's disk with a task that had no `require_key`, which is started with less room than its
largest result needs. It failed truthfully with a full disk, and the scene now uses a reagent's task, which waits.

### Runs at ae91080

These are single runs of release binaries at `ae91080`, on virtual machines. **The run on separate machines failed, by one refusal.** The others passed.
The Python package took part only in CI's own run of that commit, which passed with 10,126 jobs.

| | Separate machines | One machine, 300 rows/s | 56 scenes |
|---|---|---|---|
| Jobs | 180,910 | 57,534 | 1,314 checks |
| Starts counted, none of them a second one | 180,080 | 57,328 | 1,398 |
| Retries compared | 185,876 | 60,589 | |
| Proofs verified | 3,121 | 1,180 | |
| Results fetched; others compared file by file | 3,017; 1,020 | 1,144; 990 | |
| Keys that several users contested | 442 | 155 | |
| Bad requests; their replays | 10,166; 26,634 | 3,611; 9,913 | |
| Commands killed | 1,019 | 262 | |
| Large results that rule 12 excused | 0 | 0 | |
| Violations | **1, of rule 11** | 0 | 0 |

**The refusal was fixed later, in f13bbd3.** A valid `run` with an input file, from a new home, was refused because the file "was sent as text". Its worker had been
restored from a backup 13 s earlier, and two relay nodes had just been cut apart. So the client seems to have lacked the task's definition, but the cause
was not traced, and it was not reproduced. The key was not spent: the same command later ran once, with the right input. P5 allows a refusal, but rule 11
does not allow this one, and was left as it is.

The scenes ran with transfers of 256 MiB. `large_transfers` then passed at 2 GiB, and `every_disk_in_turn` at 1,000 MiB. The one machine had two rounds
of its 15 faults and 2 full disks. Besides, a worker's process was ended 80 times under running jobs, and a worker was killed 106 times as it packed.

The separate machines were ten: three relay nodes and four with three workers each (4 cores), two with three users each (8 cores), and the counter.
Links had TLS and a round trip of 20 ms. Users offered 800 rows and 8 single jobs a second for 225 s. A seventh user was revoked on every worker,
just after a backup. Then came these faults:

| Fault | Targets |
|---|---|
| Power cut, losing unsynced writes | Worker machines, five times; a relay node, twice; all relay nodes at once; a client machine |
| With three of those cuts, a lost disk | A relay node emptied; three workers wiped and recovered; three restored from the backup |
| Partition, 8 or 9 s | A relay node; a worker machine with a client machine; one way from a relay node; between two relay nodes |
| Pause, 8 s | A worker machine; a relay node |
| Full disk, 10 or 12 s | A worker machine; a relay node |
| Clock 5 minutes ahead, and back; processes killed, with their tasks left running | The worker machine that never lost power |

53 jobs were interrupted, none of them on that machine. An earlier run, of 120,749 jobs under most of these faults, passed before the last fixes.

## Three new promises

Another model, which wrote none of the product, listed the promises a third time. It wrote rules 81 to 89 for a fleet's keys, left requests and
pipelines from their design, before it could run any of them. Rules 90 to 93 cover promises of the manual that had none.

**Three checks had been eased, and are strict again.**

| Check | How it was eased | Now |
|---|---|---|
| Rule 3 | Any earlier answer settled a revoked user's job. | One that never started must still be answered at the end, and each request under the old grant must be refused. |
| Replays | Silence passed whenever the card had no grant. | It passes only for a job whose outcome was seen before, and after three tries. |
| `retired_node` | Any two nodes could hold the result. | Both holders are retired. Exactly two members must then hold it whole, and it must outlast each, with the worker off. |

Rule 12 does allow 10 s. Rule 30 changed the identity once, usually before the first fault of the relay, so it now does so again and again.

Two tests of the product had been changed with no second reader. The simulator's quota story (5d20285) deletes later than before, under the same
limit for a stall, so it is as strict. The restore test (67691b0) replaces the file that the shim now watches, and no longer waits for a timer, so it
is too. Neither form of it let a task exit during a restore.

- **One loaded worker stays outside the fleet.** Otherwise no reagent's job would run under load without a claim.
- **A left request is known by its ID.** The last retry from a new home would run a lost one after all, and hide the loss. So that home first only waits.
- **A step's input is compared with the file that was saved from its source**, and not with anything that the step's worker says of it.

It found these:

| Violation | How it showed | Fix |
|---|---|---|
| After two nodes were retired, one lost disk hid a stopped worker's results from new homes. | The stricter `retired_node`, in 4 runs of 8. The worker's public keys were copied only when it connected. | 3d6e386 refills a new node's directory. 8 runs of 8 then passed. |
| A job `succeeded` with 400,000 of its 600,000 bytes. | The manual excused a restore that is under way when the task exits. | 4d79641. [Two narrower cases](vouching-for-output.md#why-no-design-rules-it-out) remain, which the promises do not allow. |
| `rotate-key` failed a step that waited, and spent its key. | By hand, before the feature was merged. | In 64c4f84, and [later](results-as-inputs.md#rotation) for a permit that had not been shown. |
| A key could be a conflict just after its first worker had signed that it never started. | The scene demanded what the first design did not give. | In 5ff15eb the outcome waits until the claim is freed. |
| One finished row of 50 stayed `pending` for good while its worker was off. | Rule 34, in one run under load. The home had found the job, and not linked its own request to it. | 0b4b9e9. |

A reviewer found a second run that the check had missed: a step that waited for its source escaped the claim when its task gained `require_key`.
544bef1 fixed that, and `keys_of_a_changed_task` fails without it.

The new rules can fail. `testing/outside/lint` has 17 more lies for them. Against the program of 7404e09, the scenes for claims counted up to three starts
of a key, and those for logs and restores failed too. A real program with nine of the simulator's mutants, for left requests and
pipelines, failed the scenes in eight ways. They missed `start-before-left-cancels`, probably since on loopback the cancels arrive before any start can.

### On separate machines

The ten machines were virtual (AMD EPYC, Linux 7.3): three relay nodes and four with three workers each (4 cores), two with three users each (8 cores), and
the counter. Eight of the twelve workers were in one fleet. Links had TLS and a round trip of 20 ms. For 305 s, users offered 400 rows, 8 single jobs, 4 contested keys,
2 pipelines and 2 jobs with `--leave` a second, and the Python package took part. A seventh user was revoked on every worker, just after a backup. Then came these faults:

| Fault | Targets |
|---|---|
| Power cut, losing unsynced writes | Worker machines, four times; a relay node, four times; all relay nodes at once; a client machine |
| With four of those cuts, a lost disk | Three workers restored from the backup; a relay node emptied; three workers wiped and recovered; a relay node restored |
| Partition, 8 or 9 s | A relay node; a worker machine with a client machine; one way from a relay node; between two relay nodes |
| Pause, 8 s | A worker machine; a relay node |
| Full disk, 10 s | A worker machine; a relay node |
| Clock 5 minutes ahead, and back; processes killed, with their tasks left running | The worker machine that never lost power |

| One run each | a282973 | 0287a7a |
|---|---|---|
| Jobs | 128,042 | 127,908 |
| Starts counted, none of them a second one | 127,359 | 127,182 |
| Jobs interrupted, none on the machine that kept its power | 20 | 6 |
| Tasks that failed by themselves on the full disk | 0 | 7 |
| Retries compared | 138,478 | 139,568 |
| Proofs verified | 5,986 | 6,157 |
| Results fetched; others compared file by file | 5,851; 1,332 | 6,022; 1,328 |
| Contested keys; those that went to several workers; those that were freed and ran elsewhere | 1,214; 607; 76 | 1,212; 606; 57 |
| Requests left on the mirrors | 32 | 36 |
| Steps that read their file; steps that failed unstarted, as they should | 337; 264 | 311; 293 |
| Bad requests; their replays | 13,938; 36,593 | 13,938; 36,800 |
| Commands killed | 1,368 | 1,327 |
| Results that rule 12 excused | 0 | 0 |
| Violations that the checker reported | 0 | 0 |
| Cancels that took all of their 20 s | **78 of 2,491** | 9 of 2,485, each begun while some worker was out of reach |

In both runs the last two power cuts came as the offered load ended.

**The checker passed the first run, and that run had a fault.** All but one of its slow cancels were on the fleet's workers, and many came while nothing was failing.
Every command also sends its home's open cancels, and a worker that was claiming a key answered only the last session that had sent the request. Rule 3 asks only
for an answer to the last retry, so it saw nothing. The fault was found by reading the record for slow commands, and the scene `commands_of_one_home` now shows it.

| Code | Cancels from six processes of one home, on loopback |
|---|---|
| 544441a | 30 of 240 were still `pending` after 6 s. |
| 0287a7a | None was, but 5 of 840 gave their answer only when `--wait` ended. |
| b2cd0a9 | None of 1,440 was late. |

**The last fix, b2cd0a9, was not run on separate machines**, since it came during the second run. On one machine, an optimised build of it passed the load, with
10,491 jobs, and all 87 scenes, with 1,752 checks and transfers of 256 MiB. That took 318 s on 32 cores. The release binary of 0287a7a passed the same.

## Stalls, and a fourth reading

A further model, which wrote none of the product, listed the promises again at ca8a6e1. It added rules 94 to 99.

**Rule 94 fails a command that waits for 9 s while nothing is failing.** The faults used to follow one another with no pause, so the load now goes on after the last.

| Option | Why not, or why |
|---|---|
| Limit every command's time | A fault may cost time, so the limit would have to outlast the longest outage. |
| Excuse only the commands that a fault touches | Claims and steps tie workers together, so that needs a model of the product. |
| Any fault excuses everything, for its length and 5 s (chosen) | It is simple. A delay that only shows beside a fault goes unseen. |

**The rule alone was not enough.** On bare loopback it passed 544441a, whose cancels had hung, because a claim is over before another command can meet it. With a round trip of 20 ms
in the proxies it found 9 hung cancels in that program. That delay is now part of the load.

| Violation | How it showed | Fix |
|---|---|---|
| A cancel still hung for all of its `--wait`, if the one message that told it to ask again was lost. | Rule 94, for 1 of 38 cancels. At 5% loss, 2 of 180. | e01baa2 keeps every caller. None of 900 then hung. |
| `doctor` waited 20 s for one lost message, and then blamed the network. | Rule 94. Alone, 4 runs of 200 at 1% loss. | It asks again. |
| A result's way from its worker to the mirrors began again when the relay restarted (F3). | In 4 runs of 5 the worker sent 1.6 times the size. A holder that came back a moment late was replaced by the empty third mirror. Only the client's line had ever been metered. | A holder that has much of a blob is waited for, up to 60 s. `result_on_its_way` checks it. |
| With `--task`, a column `n_cycles` was skipped, and the reagent's job got the default for `cycles`. In a sheet with decimal commas, `1.500` was 1.5. | By hand. | Both are errors now. |
| In a rush, a job with no key was `interrupted` by a crash 20 s after it had exited. | `results_in_a_rush`, for 4 jobs of 4. Held results were only in memory. | They are written to the worker's disk. |

[A restore that goes unnoticed](vouching-for-output.md) is still an exception that the promises do not allow.

Other trials found nothing:

- Thirty other commands ran 24 times each at 5% loss, and none took over 4.3 s.
- All scenes were played once behind proxies with 20 ms and 3% loss. Two met the hung cancel. Three failed in the check's own parts, which do not expect a proxy.
- The commands of the scientist's, administrator's and host's guides were run with TLS and a token, but for those that need systemd, nginx or a lost disk.
- Two parsers that are new since 0.2.0 had no fuzz target: a message's references, and parcels. Source URLs and whole handover files were added to another. All 15 targets then ran for 60 s each, with no crash.
  The five that drive a whole mirror, journal or outbox managed only 12,000 to 37,000 inputs.
- In a fresh clone of ca8a6e1, the demo passed, and `cargo test --workspace` built and was stopped after 40 s. That clone's target folder reached 12 GB. The program was installed from its path, and as debug builds from its crates' packages
  and from a git URL, which both ran the demo. The Python package was installed from a git URL and through its source package and wheel, and imported. `deploy/package` was not run.
- The upgrade check had no `require_key` task. It now spends nine keys of odd spellings beforehand, and tries them again on the upgraded worker, a rebuilt one, and a new worker of the fleet.
- F2 at full size, `sealrun-lab replay`, passed once at 9a6acc5: 389,000 jobs in 90 faked days, none run twice, and storms of a million replays.

### The last runs, at 0fca4f8

These are single runs of release binaries, and **all passed**. The ten machines, their links and the rates were those of the section before. The load lasted 415 s, and ended 12 s after the last restart.
The faults came in five bursts, in a new order and overlapping, with about 32 s of calm between them. A seventh user was first revoked on every worker, just after a backup.

| Fault | Targets |
|---|---|
| Power cut, losing unsynced writes | Worker machines, six times; a relay node, four times; all relay nodes at once; a client machine |
| With four of those cuts, a lost disk | Three workers wiped and recovered; a relay node restored; three workers restored while a node was cut off; a relay node emptied |
| Partition, 8 to 12 s | A worker machine with a client machine; between two relay nodes; one way to a worker machine; a relay node; a node with a worker machine and a client machine |
| Pause, 8 s; full disk, 10 s | Each on a worker machine and on a relay node |
| A rush of about 20 s, made by the check's own connections | Over a partition and a worker machine's power cut |
| Clock 5 minutes behind, and back; processes killed, with their tasks left running | The worker machine that never lost power |

| Measure | Count |
|---|---|
| Jobs; starts counted, none of them a second one | 174,171; 173,213 |
| Jobs interrupted. Those that had started did so within 1.9 s of a power cut. | 84 |
| Retries compared; proofs verified | 190,179; 8,288 |
| Results fetched; others compared file by file | 8,105; 1,813 |
| Contested keys; those that went to several workers | 1,652; 826 |
| Requests left on the mirrors; steps that read their file | 27; 453 |
| Bad requests; their replays | 18,975; 50,117 |
| Commands killed | 1,769 |
| Commands that began while nothing was failing; first cancels among them | 64,324; 343 |
| The longest command in a calm; the longest cancel | 3.7 s; 0.7 s |
| Results that rule 12 excused; violations | 0; 0 |

A burst counted as failing until every worker's status showed its copies made, which twice took 13 s. The records had to be compressed again to be fetched.

**F3 ran on seven of those machines.** The worker and the client each reached three nodes through `sealrun-lab proxy --drop 0.01`, on a machine of its own, without TLS and with a round trip of 20 ms.
A meter on the relay's side of each proxy counted the bytes. A result of 2 GiB arrived whole, and its proof verified. The times include a meter in Python and the machines' tunnels.

| Way | All nodes lost power at | Bytes sent, per byte of result | Time | Standstill |
|---|---|---|---|---|
| From the worker to its mirrors | 47% | 1.009 | 42 s | 5.8 s |
| From the mirrors to the client | 47% | 1.010 | 64 s | 4.5 s |

**Upgrades**, on loopback, with 2,000 rows each:

| From | With SIGTERM | With SIGKILL |
|---|---|---|
| 8d14afa | 2,025 jobs started, each once | 2,023 |
| 4b546fb | 2,051 | 2,051 |

**The scenes were last played one product commit earlier**, without 0fca4f8. All 97 passed, with 1,813 checks and transfers of 256 MiB, and so did the load on one machine, with 12,318 jobs.
The Python package took part there and on the ten machines. Load and scenes had also passed at b9f0d07, e6c6e17 and 447cf93.

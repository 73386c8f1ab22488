# The promises of 0.6.0

A model that wrote none of the product listed the promises, and wrote and ran this check. All figures are of 063ef710, built with `--profile ci`.

**No job started twice, no confirmed result was lost, and no wrong byte was accepted.** The check found one wrong answer, which was a pool's empty
`ran_on`, and one wait that the manual did not describe.

## The problem

The [outside check](outside-check.md) and its [storms](promises-in-storms.md) kill processes, which loses no unsynced write, and each storm has one feature and
one fault at a time. Nobody but their authors had tried packed results, a client's shared turns, the pacing of commits, the holes of a tree, or a power cut under a function.

## The method

We wrote a [tempest](../testing/outside/outside/tempest). Three nodes, eight workers and a laptop each have an ext4 on a loop device and a boot ID. A power cut
shuts that file system down without flushing its log. The workers form a fleet with two pools, on one host or three. Two workers and three homes talk through lossy proxies.
Three people use ten homes, which several commands share at once. Every intent, command and answer goes to a record. Each task reports its start, with a
nonce, to a file that no fault reaches, and its output follows from that nonce or is summed by the task.

1. A node loses power and stays silent. Every story must end meanwhile, and a sheet is abandoned on a frozen member and retried.
2. For 150 or 180 s, machines are killed, stopped, frozen, cut off one way or both, and lose power, alone or together. One disk at a time is wiped, or a worker's folder is restored.
   Some faults aim at a worker whose tree has just got holes. Commands, Python programs and `serve` are killed too.
3. New homes repeat every sheet and a sample of the single jobs.
4. Every worker's disk is wiped and recovered. New homes list every job, and collect a sample.
5. The workers and one node lose power, and new homes collect from the mirrors.
6. Four workers go down while a tree's folder has holes, and every mirror loses its large results. Each output must be delivered or kept, byte for byte.

Two workers never lose their shims or disks, so nothing excuses an `interrupted` job there.

## The list, and the counts

These are sums over 13 tempests in three runs on one machine with 32 vCPUs. They had 394,602 starts, 1,601,126 recorded answers and 841 faults.
Of the faults, 205 were power cuts and 119 were wipes, most of those in step 4. The older [list](../testing/outside/promises.md) has the promises that only the load and the scenes check.

| Promise | Source | Checks | Verdict |
|---|---|---|---|
| A job, a row, a call and a key each start at most once. | P1 | 777,004 | Held |
| A reagent's key starts once in its fleet, although two people race for it. | P1 | 3,009 | Held |
| A job that is said not to have started never does. | scientist.md | 4,787 | Held |
| Every job that is accepted or started ends. | P2 | 791,704 | Held, but for [the wait](#a-wait-that-needs-a-persons-word) |
| An outcome has its task's state and exit code. | P2 | 1,476,382 | Held |
| Only a crash or `--abandon` interrupts a job. | P2 | 1,203 | Held |
| A crash interrupts at most 1,024 jobs that had not begun. | tasks.md | 55 | Held, far from that bound |
| Every answer has the same receipt, outcome and files. | P3 | 1,574,182 | Held |
| An answer is about the work that was asked for. | P5 | 1,554,318 | Held |
| A small result has its one start's logs and files, on both sides of 64 and 96 KiB. | P5, tasks.md | 1,812,006 | Held |
| A tree arrives as its task left it, whole or with `--only`. | P5, scientist.md | 1,163 | Held |
| No result is lost with a worker's disk, and the mirrors serve with a node off. | P6 | 1,610,221 | Held, after [a mistake of ours](#the-checks-own-mistakes) |
| A tree's folder with holes loses no byte. | spec/trees.md | 48 | Held |
| The cluster mends itself. | P6 | 105 | Held, but for the wait |
| Work goes on while one node is down. | hosting.md | 125 | Held |
| A pool's outcome names its member. | scientist.md | 364,936 | **Broken in 105 answers** |
| A job reads the input that it was given, cached or another job's. | reference.md | 5,947 | Held |
| An executor's value is its own call's, and no call sees another's state. | functions.md | 12,655 | Held |
| `--retry-failed` makes one job for each failure, and none for a success. | scientist.md | 6,288 | Held |
| `--abandon` goes on without a silent member. | scientist.md | 26 | Held |
| A command exits with 0 only if its jobs succeeded. | reference.md | 20,619 | Held |
| Calls that share a client see what earlier ones saved. | [Shared turns](sharing-turns-at-the-outbox.md) | 31,348 | Held |
| `events` misses no end and never goes back, and `serve`'s 200 means a receipt. | service.md | 39,643 | Held |

Crashes cut short 50 running functions, and 84 faults met a folder with holes. The first run had no Python library.

| Run | Seeds | Starts | Faults |
|---|---|---|---|
| First | 1845607904, 2673962867, 3084594415, 133704351, 2442168809 | 195,718 | 297 |
| Second | 407600705, 1822804431, 1724012840 | 81,807 | 113 |
| Third | 4270042520, 634758802, 2098354859, 1849224336, 1807329215 | 117,077 | 431 |

A seed does not fix the timing. The first two runs spent much of their time waiting for copies to catch up under load, so in the third the load rests during a repair, and more faults go to a busy worker.

The older load, which also covers P4, passed twice, with 12,918 and 18,924 starts (seeds 2324241426 and 905582680). Nine of the ten storms passed with 15,372 starts (seed 1049259090),
and all ten with 9,880 (seed 277568044) once the tenth was mended.

## What it found

### A pool that has just started names no member

It signed its members' outcomes before it had applied the roster, which has their names, so `ran_on` stayed empty for good. Three tempests met that, with one host and with three.
Our first two scripts missed it. [The third](../testing/regressions/hosts/a-pool-that-has-just-started-names-no-member.py) has a standby take over while two nodes are down.
The fix is 15f6ba73, which came after these runs.

### A wait that needs a person's word

In one tempest, one of three hosts lost its disk, and the other two lost power within seconds. With all three on again, the coordinator and the pools waited until the run's time was up,
and 354 checks found no outcome. That follows from [the pins](../docs/spec/hosts.md#pins): an empty host cannot show that the others were not restored. But the manual said that a rebuilt host
rejoins by itself, and gave `mirror vouch` only for a host that stays off.

That tempest's disks were gone by the time we looked. [A script](../testing/regressions/hosts/a-lost-disk-and-a-reboot-wait-for-a-vouch.py) shows that vouching ends such a wait and that nothing is lost,
and so did a small tempest in which we forced the same faults. The tempest's administrator now vouches in just this case, and the judge counts it.

## The checker can fail

- The judge plants 17 or 18 lies in each record, one for each rule that it works out itself and can find a job for. It caught every one in all 13 records.
- We wrapped the program in a script that sometimes adds `--again` or changes a reagent's key, and that damages saved files. A small tempest then showed 14 second starts,
  7 reagents that were used twice, 18 wrong small results and 7 wrong trees.

## The check's own mistakes

- The storm of cancels waited 90 s for a start after a crash. A lost run now pauses its `require_key` task, so that storm's owner now resumes it.
- The first run switched all three hosts off and then asked for their pools' results, which failed 32 times. Those hosts are the pools' mirrors, so two now stay on.
- In that run, a folder that vanished stopped one tempest's search for holes.
- On a pool's member, `SEALRUN_JOB_ID` shares only its first 40 digits with the ID that the user sees. Our first judge took those for different jobs.

## Not covered

- **Time.** Sweeps of up to 2,000 rows ran on crowded cores, so their answers went through paced commits. No wait was measured, and nothing shows which results were packed.
- F1, F2 and F3 at their full size, the 7 days of P3, wrong clocks, and neighbouring releases.
- Results of over 140 MiB, full disks apart from one worker with 500 MiB free, and a node that is restored. Clones are only in the storms.
- Real machines, TLS, the systemd units, and disks that reorder or tear writes.
- NumPy's values, shared jobs' events, and `serve`'s calls other than a submission and one file.

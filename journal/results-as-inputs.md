# One job's result as the next one's input

**Problem.** Each step of a pipeline was downloaded to the laptop and uploaded again. For the 96 samples of
`examples/pipeline`, 104 MB of reads put 558 MB on the laptop's line, and the pipeline stopped whenever the laptop slept.

## Choices

| Question | Chosen | Why not the others |
|---|---|---|
| What names the source? | The ID on its receipt. | A key can come to belong to other work, and a request without a receipt may never arrive, which nobody could sign. The price is that a job which is only left on the mirrors cannot be a source. |
| How does a worker ask another? | Through a client's `Core`, which follows each question like a job. | A plain query repeats every few seconds for each waiting job, for as long as a sequencer runs. A loop of its own would repeat the logic for loss and restarts. |
| How do mirrors serve the borrower? | The lender signs a pass that names the user. | Putting the borrower in the policy takes a commit, and must be undone when the user is revoked. A pass that the user signs cannot name the blob, which does not exist yet. Pulling from the lender alone uses its uplink twice. |
| What does the borrower record? | Only the sources' digests, in the start. | Recording outcomes would let it go on without the lender after a restart, but also after the user's right has ended, and compaction would carry them. |
| Where do the pieces wait? | In the blob store, under an ID derived from the request. | Straight into files would be a second way to resume. The lender's own ID could collide with one of the borrower's, and a restart would not know it. |

A lender that does not know a job may only be a fenced copy. So the permit carries a time of the lender's, and a refusal
leaves only after a later time is committed. The refusal names the permit, since a stranger must not get a signed
statement about somebody's job.

## Rotation

The first version failed a waiting job when its user ran `rotate-key`, which the outside check found. Honouring every
permit of the old key would let an old laptop make new ones, because a permit cannot prove its age. So the old key counts only for jobs
accepted before the rotation, and only at a worker that will take no new job from it.

At first those were the workers that had shown a permit, which still failed a step whose permit was yet to be shown. Now they are also
the workers of the lender's fleet, and those that `rotate-key` lists, which are all that its home knows, up to 512. Any other worker
is told to wait and not refused, since a thief gains nothing by either, and a refusal would spend an honest job's key. Such a step waits
until the new key sends any step from that lender to that worker. That takes a lender in a fleet which was off from the step until the
rotation, with a borrower outside that fleet, or a borrower that only another home knows. Its status says so.

Putting the list in a fleet's succession would have covered the first case, but lets any user fill the roster. A lender in a fleet also
refuses no key that its roster lacks, since that may be a new one. A replaced key's permits serve nothing, since a thief may have signed them, and
[a release renews them](bugs/a-step-fails-after-replace.md).

## Figures

All are from optimised builds on one busy machine, at a load average of 40 to 130, with three nodes, TLS, and 100 ms on
every party's line. Workers have 4 slots.

`examples/pipeline` with 96 samples, in two runs each. The earlier script also saved the two intermediate results.

| Laptop's line | Before | After | The laptop may be shut after |
|---|---|---|---|
| Unlimited | 17.5, 15.3 s | 22.8, 10.7 s | 9.1, 6.0 s |
| 50 Mbit/s | 77.4, 73.8 s | 28.5, 36.5 s | 23.3, 23.6 s |
| Its bytes, up and down | 325 and 233 MB | 104 and 17 to 21 MB | |

From the source's exit to the next task's start, in three runs each. The second worker received the file 1.00 times, and
the laptop nothing.

| File | One worker | Two workers | Two, through the laptop |
|---|---|---|---|
| 1 kB | 0.23 to 0.24 s | 0.36 to 0.40 s | 1.18 to 1.21 s |
| 1 MB | 0.42 to 0.68 s | 0.69 to 1.01 s | 1.72 to 1.76 s |
| 100 MB | 1.06 to 1.64 s | 3.40 to 3.55 s | 7.23 to 7.81 s |

The worst gap was a sheet of 200 short jobs, which was slower than uploading. Such jobs were never started ahead of a slot,
so each held its slot for a commit. And only 16 kept their outcomes, so a small result came twice. They now start ahead by
the same rule as uploads, and 512 outcomes can wait in memory. Each cell is one run.

| 200 files of | One worker | Two workers | Times that the bytes crossed | Uploaded instead |
|---|---|---|---|---|
| 50 kB | 9.1 s, then 1.9 | 9.5 s, then 2.7 | 1.94, then 1.02 | 2.2, 2.6 s |
| 300 kB | 9.4 s, then 2.1 | 9.7 s, then 2.7 | 1.01 | 4.0, 4.4 s |

Two jobs that took one 100 MB file received 100.5 MB, although their worker, the lender and a node were killed meanwhile.

## What is left

- The next job waits until the source's result is on its mirrors, since only then is the outcome signed. Between two
  workers, a preview could overlap the two transfers.
- A small file costs the 4 MiB chunks that hold it, because only chunks have signed hashes.
- The simulator's one worker borrows from itself through the relay, and its listings fit in their outcomes. Two distinct
  workers, and listings that must be fetched, are tested only on real processes.

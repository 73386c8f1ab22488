# Steps that outlast a machine's night

**Problem.** A step waited while its source's worker was off, although `fetch` got the same result from the mirrors. It could not name a job that was
only left, so an evening's sheet stopped at the first machine that was off. And a join needed one parameter for each file, and had room for 256.
Only the chosen options were built, so the others have sizes and no timings.

## Reading while the lender is off

The mirrors hold each outcome for its user alone, and serve pieces against a pass that names the result, which does not exist when the step is signed.

| Option | Outcome |
|---|---|
| The client encloses the outcome and its own pass | It helps only if the source ended before the laptop was shut. |
| The borrower gets the user's mailbox key | It could then read every request and outcome of that user, by guessing keys. |
| The lender seals a loan to each borrower that has asked | A borrower that was off all the while has never asked. |
| **A second note beside each deposit, and a search that the user signs beforehand** | Chosen. A mirror needs no new rule: revocation and deletion act as they do for `fetch`. It costs each deposit one tag and some 230 bytes. |

Colleagues can read a request, so the notes' key is masked with a secret that the user already shares with the borrower. That takes 32 bytes, where sealing it takes 1,200.

## Ten thousand sources in 200 KiB

That is 20 bytes each. An ID alone has 32, and a permit 145.

| Option | Outcome |
|---|---|
| The list is a file among the inputs | A pool's host would have to download it, and admission could not check it. |
| A request in several parts | The outbox, left items, the journal, compaction and a pool's children all rely on one datagram. |
| **12-byte IDs, deflated paths, and one permit for each 256** | Chosen. A test fits 10,000 on ten workers, with paths such as `aligned/plate7-S123.sorted.bam`. Long random names do not fit, and are refused. |

Four other limits showed only at size:

- A question's ticket held the source's index in one byte.
- A pool took its members for strangers, and dropped most of their questions. A join of 384 stood at 37.
- A launch had to fit in one socket message. A long one now travels as a file in memory.
- Each source was synced twice as it was unpacked, and a join of 10,000 had not started after 150 s. Nothing needs those syncs.

Without them, one run at a load average of 60 sent 10,000 jobs and their join in 11 s, and had its result 26 s later. Another, beside a build, took 19 and 115 s.
Repeating the join's command took 43 and 73 s, while both workers were nearly idle.

## Naming a left job

A lender already refuses no permit before the time that it carries, so a left request's deadline takes that place. The trap is a left request that
proves to repeat another machine's job. The step follows it there. A repeat of the sheet would then name the other ID and be other work, so a home goes on using the ID that its step first named.
From another home such a repeat is a conflict.

## A pool's inputs

A pool ran a worker's code for uploads, so its host pulled each input, checked it, and kept it.

| Option | The host's line, in one run each | A 60 MiB input, on a host with 40 MiB of disk | If both holders lose an input at once |
|---|---|---|---|
| The host keeps a copy | 10.7 MB for a 10 MiB input | It got no receipt. | The job succeeded. |
| **Only the mirrors do** | 0.2 MB for 120 MiB of inputs | It ran. | The job failed without starting, and `--replace` ran it. |

The second is chosen, since a lab's whole traffic must not cross one workstation, a pool runs no reagents, and the user still has the file. With one mirror the host keeps its copy.
A client still pushes an input of up to 2 MiB to the host, which ignores it.

## Tests that changed

- The simulator took any blob that had ever been dropped for deleted. Seeds 1466 and 1506 lose an early segment and drop it, and the next process stores it under the same ID.
  The checker now forgets the drop once a quorum reports that segment again.
- In scripted stories whose tasks are meant to succeed, a fifth of large results still failed by chance. They no longer do.
- The test of unknown fields put one in a place that a source now uses, and puts it two places later.
- `examples/pipeline` became a plate on a pool, so the script in which one of its samples fails has the new tasks.

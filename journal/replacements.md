# Giving a spent key to a new job

## The problem

A job that was cancelled for a typo kept its key, so its flow cell could never run on that sequencer. A failed analysis needed a new key,
and so did each step after it. Only the worker's owner could help, with `forget-keys`, which also frees reagents that have run.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A cancel before the start frees its key | A request that the relay kept back would then run the typo. |
| The user sends "forget this key", and then the job | A repeat of the first message frees the second job's key. |
| **The new request names the outcome that it replaces** | Chosen. It is a compare-and-swap on the key's entry, so a late or repeated copy changes nothing. |

## What a repeated command needed

A repeat must never make another job. Three cases would have:

- The replacement has failed, and the repeat finds it under the key. So the worker replaces a replacement only if the request says that a
  person named it. The ledger keeps that mark after the job is dropped.
- The key had no job the first time, and that job has failed. So a request made with `--replace` is marked even if it replaces nothing.
- `--replace=WORKER/KEY` would name the newest job each time, so only an ID is taken.

A fourth was [found later](bugs/a-repeat-replaces-the-job-that-it-followed.md), as were two ways to a second run: from
[another home](bugs/another-home-sends-a-replaced-reagent-elsewhere.md), and [after a restore](bugs/a-replaced-job-frees-a-spent-claim.md).

## What assumed that a key never changes hands

Each was found by reading, and has a story and a mutant or a test on real processes.

- The client let a key pass its check of other workers if the key was spent on this one, since it could start nothing there.
- A request that was too old for the journal was declared an alias of its key's job. It may be the job that was replaced.
- A cancel by key that the relay had kept back would have killed the running replacement.
- A worker whose journal had gone back to the cancelled job was refused the key by the coordinator, as it should be. It would then have
  freed that very claim, since its ledger showed no start, and the next try would have run the reagent again.
- A cancelled job said "it never will" for its key while a replacement was left for the worker.

The simulator found one more, in 3 of 1,400 seeds. A client held an alias of a dropped job, which was replaced before the client had heard its
summary, and it then waited for ever. The key's entry now lists the jobs that it has had, so that the worker can still answer for them.

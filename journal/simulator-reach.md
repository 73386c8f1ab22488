# How much of the product the simulator runs

**The problem.** `testing/sim/coverage.py` gave 49.7% of the product's lines, against a goal of 60%. The simulator had its own copies of what the
shells decide: when to dial again, how to log in, which records a client saves. A fault in the real ones could not show. The counting was not changed.

| What it now runs | What had to move | Lines run |
|---|---|---|
| Start | | 49.7% |
| Links, logins, tokens, quotas, the pacer, sheets, invitations and listings | `Uplink` out of the link's driver, `Failover` out of the worker's shell, and `crates/sheet` out of the command line | 57.8% |
| The client's store and outbox, and real archives | The outbox onto the `Folder` trait, which the fake disk also has | 63.0% |

The last figure includes claims, left requests and pipelines, which came meanwhile with their own stories, so the steps are not each change's gain
alone. A seed costs about 1.6 times what it did: 0.20 s of CPU against 0.12 s, on a busy machine.

**Real files, in one seed in 40.** Packing and saving use a scratch folder. A fake file system under `archive` would add power cuts, but would need a
trait for every call that it makes. So no power cut touches those files.

## What that found

All five are in code that no seed had run before. Each has a mutant.

| Fault | How it showed | Fix |
|---|---|---|
| A new segment of the outbox was used before its name was synced, so a power cut could take a request that had been sent | Suspected from reading. A seed showed it once the fake's `replace` took two steps | Whoever opens it syncs the names |
| `repair` overlooked a damaged record past a closed segment's synced length, though the index named it | One flipped bit left a home unreadable | It checks that far |
| A segment was not synced before its successor began. A power cut took an outcome, and the job stayed open in history, where `resume` does not look | 51 of 100,800 seeds | The roll syncs it first |
| The same, where a full disk had kept the outcome from being written | 16 of 100,800 seeds, at a051f02 | Such a job is carried into the next segment |
| `batch --again` was killed before its sync and repeated. After a power cut, it resumed as the earlier run | A row with too few jobs | The repeat syncs before it refuses |

## Where the stories were wrong

- A guest that had restarted, and so forgotten its question, counted as answered after its token's end: 4 of 100,800 seeds.
- A guest was given 3 s for an answer, though the worker may wait longer than that to log in again. It now has 10 s.
- The check that a rush holds a large result was eased. It excuses a worker that logs in again during the rush, since that one forgets the rush.

## Mutants

Of the 124 at the start, 15 survived 800 seeds. Most need a long, exact sequence, and now name a scripted story. `mutate.py` counts a seed only if it
passes without the mutant. It also tells every story without a mutant first, since one that failed anyway once seemed to catch its own.

The fix 5d20285 has only a test of the journal. Four stories missed its mutant: a rebuild during a move, with the remaining member slow and with the
leaving ones slow, a move under a worker that lacks the result, and a deletion during a slow move. The first is kept.

Three checks had been eased, and passed unchanged once they were strict again: listings against every accepted job, six seeds for the clone
that waits for a holder, and mirrors that must shrink after a deletion, which held in 12,000 runs of its story.

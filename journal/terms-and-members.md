# Terms and changes of members

**Problem.** A disk cannot tell that it was restored or cloned. Mirrors can, but they are wiped, drained and added, and
some lie.

## Five simpler rules that fail

A one-job model of an early draft found these traces. Each is a test in `crates/journal/tests/journal/failed_rules.rs`.
Each rule was then taken out of the code by a one-line change, and its test failed.

| Simpler rule | Trace | Also caught by 24 random seeds |
|---|---|---|
| No mirrors | A lost, rolled-back or cloned disk starts the job again. | Yes |
| No term record | Term 1 writes *refused* to C alone. Term 2 writes *accepted* to B alone. Term 3 adopts C's log and answers. Term 4 prefers B's later term, and runs the job. | No |
| Term not kept on disk | Lying mirrors grant an old term, then offer a true branch of a higher one that lacks *started*. | No |
| Logs compared by stored length | A trimmed log loses to a lagging mirror that has only *accepted*. | Yes |
| Refill without a change of members | A clone takes over through B and C. B is wiped. The original refills B, and regains a majority with A. | No |

The random test has one disk fault at a time and honest mirrors. The three traces that it missed each need more than that.
It passed seeds 0 to 9,999 (`JOURNAL_SEEDS=0..10000 cargo test --release -p sealrun-journal random::`).

## Changing members

- *One member at a time.* Replacing a sole wiped mirror, or growing from one to three, passes through sets of two, which
  stall when either is down. Not built.
- *Joint consensus alone.* Growing from one to three would stop all commits until a newcomer had the whole log, and for
  good if both died. An empty newcomer would also look like a wiped member after a restart, and cause a new epoch. Going
  back from a joint set is unsafe for any leader but its author. Not built.
- *Announce, fill, then joint.* Built. It costs one more entry. Commits never wait for a newcomer, a change can be called
  off, and every voter holds entries, so "holds nothing" can always mean lost.

A two-node cluster gives each worker one mirror. With two, either node's outage would stall every worker, not half.

The first version waited 5 s before it called off any change. With several mirrors wiped at once, the first change still
named one that was about to be found lost, and the repair took 5.5 s. It is now called off as soon as one of its set is
gone, and the test demands under 3 s.

## When to fence

The plain rule fences a leader at any sight of a higher term. One lying mirror of three could then stop a worker until its
owner came, and so could a clone that died after one vote. Fencing now needs a blocked majority, or an entry that the rival
sealed. Otherwise the leader waits 10 s, checks that a majority still follows, and wins a higher term. Safety never rested
on fencing, only on majorities.

Terms that leap by more than 2^32 are ignored, since a mirror that claimed the largest term would block every later start.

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
- *Announce, fill, then joint.* Built, until [handovers](handovers.md) took the place of its joint step. It costs one more entry. Commits never wait for a newcomer, a change can be called
  off, and every voter holds entries, so "holds nothing" can always mean lost.

A two-node cluster gives each worker one mirror. With two, either node's outage would stall every worker, not half.

The first version waited 5 s before it called off any change. With several mirrors wiped at once, the first change still
named one that was about to be found lost, and the repair took 5.5 s. It is now called off as soon as one of its set is
gone, and the test demands under 3 s.

## When to fence

The plain rule fences a leader at any sight of a higher term. One lying mirror of three could then stop a worker until its
owner came, and so could a clone that died after one vote. The second version fenced on a blocked majority, or on an entry that the rival
sealed. That still let a hostile host kill running jobs, and a clone that died between its votes and its first entry left no
copy running. Safety never rested on fencing, only on majorities, so fencing can demand proof:

- *Sign the ballot.* It changes the wire format and the mirror's store, and proves only that a rival bid. Not built.
- *Demand the rival's entry.* Built. A winner's first act is to seal one, and no format changes. A blocked leader stops
  leading, keeps its jobs, asks every mirror for that entry, and bids again every 10 s.

A blocked leader must not simply carry on. Members that a rival has retired look lost, and it would replace them on its own
word. So with most members lost it waits, and asks for a restart. In the simulator that took a hostile host or a wiped mirror
beside the block. Its owner now restarts such a copy, where before it released it.

Terms that leap by more than 2^32 are ignored, since a mirror that claimed the largest term would block every later start.

## Two old disks

A mirror that is rolled back after the log has left it never catches up, so it stays a fault for ever, and a later restore
of the worker makes two. Four directed tests in `restores.rs` each lost a committed entry:

| History | Cause | Now |
|---|---|---|
| The worker and its former sole member are restored, and the present mirror is down | A silent node was overlooked after 1 s | With one member, none is overlooked |
| Two of three members are old, and the third answers 100 ms late | The first majority won | Every mirror answers or times out first |
| Three former members are old, and the present ones are up | Only the named members were asked | Every listed mirror is asked |
| One member has 6 MB more | The copy was dropped after 1 s | It goes on while it brings new genuine entries |

The price: a silent node adds up to 0.75 s to a start, and in a cluster of two nodes a worker cannot start while either is down.
That made it matter that a declaration of death was forgotten at each restart, so it is now kept in `marks`.

Could a mirror itself notice that it is old? None of these was built as it stands, but [the second led to a warning](restored-mirrors.md):

- *Treat every restart as a possible restore*, and need all three votes if one is from a mirror that has restarted. That
  closes the rest of the gap, but a site with one dead node could not come back from a power cut without every owner's help.
  [Guarantees](../docs/spec/guarantees.md#old-disks) has the two histories that force the choice.
- *Remember the store's inode and birth time.* Snapshots of a volume keep both, and a move to a larger disk changes both. It
  would miss real restores and discard sound stores.
- *Let other nodes witness its progress.* The witness may be the node that is down, or be restored with it.

## A busy worker was fenced late

The outside check found a clone and its original using one instrument at once for 6 s, in seven runs of seven. No job ran twice. A busy
original hears of the later term from its next append, a few milliseconds before the clone has written the entry that proves it. It found
no proof, and looked again only with its next heartbeat, 10 s later. An idle original had always passed, since it looks after the clone has
written. A leader that is outbid now probes every 0.5 s. Fencing on the mirrors' word alone would be quicker, but lets a lying relay kill running jobs.

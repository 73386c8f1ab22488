# How the design of handovers was checked

**Problem.** A [handover](handovers.md) would let mirrors move a log without its worker. A wrong rule there runs a reagent
twice, and the traces can be over 20 steps long, so the rules were searched before they were built, and again where the code
departed from them. [The journal's own model](failed-rules.md) still has the three manifests of 0.4.0.
[Other checks](handover-checks.md) run the code itself.

```sh
cargo test --release -p sealrun-model --test handovers --test holdings --test roots -- --show-output --include-ignored
```

There are three models in `testing/model/src/handover`, since one of everything would multiply their states. Each of 40
flaws swaps one rule for a simpler one, and must fail.

## Ballots

Rival proposers hand over the set of A, B and C, while copies of the worker bid and commit. A *start* is one bid, with any
log that was ever written, in any set that was ever opened. All commits must lie on one history, no set may have two
successors, and one more ballot must always be able to finish. Faults wait for the all-clear, unless the row says otherwise.

| Starts | Ballots | Targets | Faults | States |
|---|---|---|---|---|
| 2 | 1 | BCD, with one unfilled | None | 222,998 |
| 3 | 1 | CDE | None, and the first start sends nothing | 1,038,975 |
| 0 | 2 | ABC, BCD | Two: any lost, or A or B restored | 300,439 |
| 2 | 1 | ABC | A is restored | 2,268,381 |
| 2 | 1 | ABC | A power cut of all | 419,781 |
| 2 | 1 | BCD | B or D reclaims the log, twice | 480,826 |
| 2 | 1 | BCD | A is lost, and fills stop halfway | 154,594 |
| 2 in turn | 1 | DEF | Three: A or B lost, or C restored | 1,094,679 |
| 2 in turn | 1 | BCD, with one unfilled | A or B is restored, and a leader counts it | 1,949,859 |
| 2 in turn | 1 | ABC | Both are, at once, and some member keeps the commit | 1,549,486 |
| 2 | 1 | BCD | B is restored to any earlier state | 2,119,853 |
| 1 | 2 | ABC, BCD | B is restored, and a leader's ballot counts it | 1,646,140 |
| 0 | 3 | ABC, BCD | None | 1,023,576 |
| 2 | 2 | ABC, BCD | None | 7,963,780 |
| 1 | 2 | ABC, BCD | One: any lost, or A or B restored | 19,558,055 |

CI leaves out the larger searches, which are all those above a million states and a few more, and nine flaws with them.
The last count is exactly that of the prototype from which this model was written.

## Holdings

The second model takes one history and one successor as given. It has a result and its witness, a deletion, a revocation,
a left request or cancel, and a reader. Each search replaces none, one, two and all three of the members. CI leaves out
the last of those.

| Promise | States, with all three replaced |
|---|---|
| Every majority has a committed result though a disk is lost, and no mirror keeps one whose deletion it has. | 550,617 |
| Every majority has a confirmed left request, and no job starts after its left cancel was confirmed. | 2,276,896, before sealed members took items |
| No read is served that began after a revocation. | 579,900 |
| Nor is one that began after a deletion. | 297,765 |

## What the searches added to the rules

| Rule | Without it |
|---|---|
| A fill brings the union of the quorum's results and left items. | The best log is the witness's, which has no result. |
| Those are listed after the seal. | An item is confirmed between the list and the seal. |
| A member that stays takes the union, even if its log is level. | The witness gives a receipt, so a majority lacks the result. |
| A deletion beats the union. | A member that lags brings the result back. |
| A sealed member's receipt for an item needs most of the next set's too, and a user counts receipts within one set. | A cancel is confirmed on no majority, and its job starts. |
| A check of the policy names its set. A sealed member answers none, not even its own. | Two former members serve a user whom the new set has revoked. |
| A member that has rebooted since its receipt keeps its copy, and doubts. | A power cut before the decision frees every copy. |
| A reclaim voids a receipt. | Two newcomers open empty, and elect an old backup. |
| A fill cuts a log only where it differs. | A member clears its copy, and the only other one is lost. |
| A member signs for a set whose newcomer has left the relay's list. | The set that must be adopted can never be signed. |

**One member is silent and another has rebooted.** There is then no quorum, and the design had the worker sign a new
root. An ordinary ballot will do, in which a leader counts the member that doubts. Mirrors need every survivor, so any
handover of theirs shows in the member that was not restored. That holds on two conditions. The leader must offer its
own log, or a commit on the silent and the restored member is lost. And it must outbid its own last
ballot. The code at first bid only above what its present voters had promised. After a restore, its second ballot could
then be the lower, and mirrors would adopt the first offer, in a trace of 30 steps. Remembering the ballot in memory holds in
27,991,146 states, with two ballots of the leader's and one of the mirrors'.

## Where the code departs from the design

| Departure | How it was checked |
|---|---|
| Calls name no set, and sealed and former members take votes and entries. Only their replies do not count. | `stray_calls` repeats eight of the searches, at some eight times the states. |
| A leader keeps its term in the next set, and feeds newcomers before it seals. | Every search with a leader has both steps. The counts above are from before they were added. |
| The policy has no pool. A lab's set goes only to the same seats, unless its worker signs. | The models have no liars, so three stories of the simulator cover it. |
| The worker signs a root after a lost quorum. | The third model, below. |

## Roots

A and B are lost at any moment of a handover, and a start founds a set that overrides it. A second start follows. No commit
may lack an earlier one that some mirror has kept. That holds for four targets and three sets of founders, in 24 searches of
66,971 to 1,365,667 states, if the second start has the first one's disk or hears every mirror. It fails if the founder asks only
the survivors, or if a handover outranks the root.

**It first failed for an old disk that does not hear every mirror.** A, B and C decide on A, D and E, and A and B are lost
before anybody learns of it. The worker founds a set on C. The decision then reaches D and E, and they elect an old backup
while C is silent. So a founder now has every mirror with a copy learn the root before it commits. The search then holds for
any disk, and the flaw `TellsOnlyFounders` keeps the trace. [The bug's page](bugs/a-rebuilt-worker-believes-a-mirror-that-went-back.md) has the rest.

## What is not covered

Liars are not modelled, and neither are the search along a chain, logs
of earlier releases, trims, quotas, or sets of other sizes. The holdings have no restores. Two starts, two ballots and a
restore together were too many states for the prototype, and were not tried here.

## Keeping it small

Most searches begin with a leader, which spares the first election. That hid two flaws, which need two terms in the new
set, so their searches begin without one. A first version of the holdings looked for each flaw under every target in
turn. It searched whole spaces in which the flaw does no harm, and did not finish in 100 s. Each flaw now names its
target. The routine searches of both models took 43 s of CPU together.

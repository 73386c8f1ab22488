# Work with one node down

**Problem.** The target has three nodes of which one is down, while a third of the workers are off and the other machines restart. Scripts showed seven ways in which
work then stopped until a person acted. None gave a wrong answer, and each wait guarded against one. So each could end only on a proof.

## Two nodes return from an outage

They served no outcome of an absent worker. Their host might have [given them up](bugs/forgotten-mirrors-serve-a-replaced-outcome.md), and the worker have signed another in a new epoch.

| Option | Verdict |
|---|---|
| Serve everything, since a worker that knows its disk to be old [signs no second outcome](outcomes-after-a-gap.md). | It deletes code, and holds within the promises. But a worker that is restored with a reboot does not know, and `testing/model/tests/outages.rs` then finds two outcomes. Not taken. |
| Mirrors ask each other how far they are, and each stores that. | It needs a record and a round for each quiet log. A new member would lack the record, and a worker that stops just before the outage would be missed. |
| **The worker notes in its log how far every member has held it.** | Built. A new epoch adopts the best log that survives, so it keeps whatever the third member has. The note is a slip, so it is copied with the log and changes no format. |

A note takes a commit: a second after a keyed or large result, 30 s after any other deposit, and at once at a stop. A small keyless job that was
collected has no deposit, and causes none. A stop waits up to 2 s for the third member. At first it gave up on one that had missed two timeouts,
and a story with 200 ms of lag then left no note. The mirrors still ask the third member, and give it 200 ms, so one that is up and knows better is heard.

## A result just after it is signed

Its deposit followed 0.25 to 4 s later. The worker now commits it straight after the outcome, and then tells the client. If the deposit is stuck for a second, as on full mirrors, the outcome
is told without it. The deposit cannot share the outcome's entry, since a mirror [would serve it before the commit](outcomes-on-mirrors.md).

These are the medians of eight lone `sealrun run` commands, 0.4 s apart, in three runs of each build in turn. The builds had assertions, and the machine's load was about
three times its cores, so the times are rough. The entries are those that the eight jobs added to the journal, notes included.

| Job | The worker's round trip | Before, ms | After, ms | Entries before | Entries after |
|---|---|---|---|---|---|
| Keyed | 40 ms | 296, 309, 268 | 313, 339, 319 | 24 | 37 |
| Keyed | Loopback | 111, 106, 127 | 95, 156, 82 | 24 | 36 to 37 |
| Small and keyless | 40 ms | 292, 282, 295 | 249, 301, 259 | 20 to 21 | 21 |
| Small and keyless | Loopback | 98, 90, 115 | 76, 112, 91 | 20 | 20 |

So a lone keyed job waits about one more round trip, and takes one and a half more entries. In a sweep, deposits share the commits that are made anyway. A sheet of 2,000 keyed rows at 40 ms took
5.3, 6.4 and 5.7 s before and 5.6, 4.3 and 6.1 s after, in 118 to 135 entries and then 103 to 141. The later build had a day's other changes too, so this shows only that nothing large was lost.

## A new worker

**It still waits for every node,** because its folder may be a backup from before its first start. Each commit since would be on two mirrors, unless the silent one was the only member.
That suggested three rules.

| Option | Verdict |
|---|---|
| `worker init` leaves a memo that the first start removes. | A copy that ran elsewhere does not remove it. It also fails after a reboot, and between two containers. |
| A worker with one mirror leaves a redirect on every node. | A worker of 0.5.0 leaves none, and old redirects would name mirrors that are long gone. |
| Each node tells the others that no journal has it as its only member. A new worker overlooks one silent mirror if every other has that word, and a vote on registers. | Built in bfc4428d, and **taken out, since it ran a reagent twice.** |

A model that reviewed it found how. The worker runs on two nodes while the third is down. One of the two comes back old or empty, and has its vote on registers within a second, long before it
has the journal again. The other then goes down, and the worker is restored. [The promises](../docs/spec/guarantees.md#old-disks) cover that pair of disks. The wrong guess was that they
do not, and that a vote on registers says something about journals. The rule had stories and mutants, but no exhaustive model. A saved word was also still believed after both of its hearers had been forgotten.

A sound rule needs proof that the answering mirrors lack no journal, as an all-clear since their last doubt might give. It must also choose the same first members whoever answers, or two copies
could found sets whose quorums do not meet. `a-backup-from-before-the-first-start-overlooks-the-only-witness.py` and the stories in `first_starts.rs` guard the next attempt.

## A new node

It got no vote if the others restarted, since they remembered its joining only while they ran. They now save what they have seen of each node, and discard that when they doubt their
stores. A node that was off may take a second disk for the first. But the first disk's vote needed most of the others, so every majority has one that knows it.

## A coordinator's host restarts

One node is down, and another has lost power. The running worker names the first in its log, and waits for its word. Two things turned that wait into a gap, and so into a census of all workers.

- **The worker's machine rebooted,** so its own disk might have gone back. That was a wrong guess. The leader that wrote the name had all its commits, and mirrors that doubt nothing vouch for every entry
  since. Only another copy's commits can be missing, as after a plain restart.
- **The node returned while the worker was off,** and the mirrors brought it level, perhaps over another copy's entries. A mirror now reports the last entry that it has ever given up.

## All at once

`testing/regressions/absence/everything-goes-wrong-at-once.py` has a fleet with three hosts and a pool of six, of which two are off and one fails every job. One node is killed, the other two restart and reboot
in order, and the coordinator's host is killed, 10 s apart. Four people work throughout. In these runs a fifth enrolled workers, under the rule that was taken out. That person would now wait for the dead node, so **the goal is missed for enrolling.** These are their longest waits in three runs, on loopback, with assertions and on a loaded machine. The goal is 15 s.

| The person | Turns in a run | Longest wait, s |
|---|---|---|
| Collects 3 MB of an absent worker's, from a new home | 56 to 62 | 0.4, 0.7, 0.3 |
| Runs a reagent | 158 to 188 | 8.2, 3.7, 7.9 |
| Is invited, joins and runs a job | 20 | 2.8, 2.5, 4.7 |
| Sends the pool a sheet of 10 or 100 rows | 49 to 52 | 3.6, 3.6, 6.3 |

The script's first two forms failed. `join` exits with 14 while the hosts take over, so that person now repeats it. And rows that were sent to a member just after its power cut waited for it, as
they must, so the work now begins once the pool has missed those members. The broken member's failures count as answers.

## Waits that stay

| The wait | What going on could do |
|---|---|
| After an outage, for an outcome that the missing node never had. The client names that node. | The two that returned see just what two forgotten ones see. They could serve `succeeded` beside a restored worker's `interrupted`. |
| After a power cut of one node while another is down, for reagents, starts and absent workers' results. [A reboot in order](marks.md) no longer waits. | It looks like a restored snapshot. A start or a revocation may then be only on the node that is down: `a_key_that_a_clone_ran_waits_behind_a_restore_with_a_reboot`. |
| In that state, a spare replaces the silent node after 5 minutes, and the worker has a gap. | A replaced member gives up its log, which is the only evidence of another copy. Keeping it instead would leave the journal on two disks. |
| Fleets, while half of the nodes are dark. | The other half may be working behind a cut, and have confirmed a revocation by a list that lacks a new node. With an even number of nodes, half of them would meet every majority of one list, but `growth.rs` has writes by an older one. |
| A new worker, while any node is silent. | That node may be the only one that still knows of an earlier run, [as above](#a-new-worker). |

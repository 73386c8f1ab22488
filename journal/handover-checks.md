# How the code of handovers was checked

**Problem.** [The models](handover-model.md) share no code with the product, and leave out blobs, surveys, the all-clear and
time. A model that wrote none of the product's handovers therefore tried to refute them, in the simulator and on real processes.

## Random chores

A worker leaves results, a deletion, a revocation, left jobs and left cancels, each often on a bare majority. Its clients are
switched off too, or they would make up for a loss. The host then does up to six chores, each as soon as any node gives the all-clear.
Random crashes would seldom fall inside a round, which takes some 20 ms. So the story holds back one kind of message, and strikes
its sender or its recipient.

| Finding | How often | Kind |
|---|---|---|
| [A power cut hid a whole result from the survey](bugs/a-power-cut-hides-a-whole-result-from-the-survey.md), so the all-clear came with one copy. | 23 of 400 seeds | A loss, older than handovers |
| A member that was restored to before it had the log was filled, and then never fetched its blobs. | 2 of 400 | No all-clear |
| A returning worker forgot former members that only the mirrors' chain named. They were never read or retired. | 1 of 300 | A drain never ended, and a result on two such could be lost |
| A deleted result's tombstone was not copied. A recovery then waited for a wiped mirror that a former member still named. | 2 of 1,200 | No recovery |
| Two copies of a worker each finished a sealed set, and each one's fill evicted the other's. | 1 of 1,200 | No commits |
| A left item that one member alone had taken was copied only at the hourly survey. | 1 of 1,000 | A late all-clear |
| A mirror that was filled for a move that never came kept its left items. | 1 of 1,000 | A drain never ended |
| The member that was to copy a left input lacked the item that names it. | 1 of 1,000 | No all-clear |
| A former member that was restored got back items that had long been read. | 1 of 1,000 | A drain never ended |

All are mended, though a restored former member keeps any old blobs until `relay reclaim`.
None was in the ballots, and no seed started a job twice.

## Mutants

`testing/sim/mutants/handovers.toml` has 28, with at least one for each of the 14 rules, and each was seen caught. Four end in a job that
runs twice. Where that would take a race of some twenty steps, the story checks the rule itself, such as that no member signs.

Two survived at first. A former member that drops its blobs early did no harm, since a keyed result has a spare copy on the third
member, which the story now refuses. And a leader that counts sealed members still sees the seal and begins a round, after which it counts
nothing. So that mutant removes both guards.

No mutant yet drops the term from a fill, or has the all-clear overlook a former member that has not heard. Only the model has those.

## Real processes

`sealrun-lab chores` and `sealrun-lab repair` have [figures](figures-before-0.6.0.md#a-hosts-chores). The outside check's scene
`chores_while_off` does the chores under a live load, crashes and lost messages. Neither found anything that the simulator had not.

## A wrong guess: an upload waits after its holder dies

`upload-starts-again-when-a-holder-dies.py` twice took 19 to 20 s against its limit of 18, and seemed a second slower with handovers.
Timing each phase of a copy of it showed no such wait. The bytes alone take 12 s, and the node dies after 8 of them.

| Seconds | Runs | Until the upload begins | To the death | After it | In all | Lost by the test's line |
|---|---|---|---|---|---|---|
| In a lull, without handovers | 4 | 1.4 to 1.5 | 8.1 | 4.2 to 4.3 | 13.7 to 13.9 | 0.1 to 0.2 |
| At the same time, with them | 4 | 1.3 to 1.6 | 8.1 | 4.2 to 4.3 | 13.7 to 13.9 | 0.1 to 0.2 |
| At a load of 150 on 32 cores, without | 8 | 1.5 to 6.1 | 8.6 to 10.4 | 4.3 to 5.0 | 15.1 to 19.0 | 0.6 to 2.7 |
| At the same time, with them | 8 | 1.3 to 5.6 | 8.5 to 10.5 | 4.3 to 5.3 | 15.3 to 18.5 | 0.6 to 2.8 |

One run in four killed no node, and was as slow as the others. The new holder catches up within 1 to 2 s, while the upload goes on.
The time goes before the first byte, when the task makes and hashes 120 MB, and in the test's line, which never makes up for waking more
than 5 ms late. Neither the product nor the script was changed, so the script can still fail on a starved machine.

## Why a repair is slower than the disk

`strace` timed the new disk's syncs in one run of `sealrun-lab repair --mb 1000`, which copied 16 results of 25 MB at 164 MB/s.

- **Results are copied one at a time.** `Copier::may_begin` compares `MOVING_PIECES`, 128, with all the pieces of each running fetch, here 191,
  and not with those on their way. No two results overlapped, and 8 to 27 ms passed between them, a tenth of the time.
- **So one transfer's limits bound the node.** A download keeps 48 pieces under way, and each source reads and signs a transfer on one thread.
- **The disk mostly waits.** There were 582 syncs, of 0.7 MB on average and 1.5 ms at the median. One was under way for 35% of the time.

Raising each limit, in turns, gave these MB/s. The load was 90 to 120 on 32 cores, the runs overlapped, and the disk's own rate varied
from 245 to 1,514 MB/s, so they show only a direction.

| `MOVING_PIECES` | `LEAST_AT_RISK` of 48 | Of 192 |
|---|---|---|
| 128 | 80, 83, 189 | 104, 158, 207 |
| 1,024 | 149, 214, 234 | 203, 166, 228 |

Several results at once were faster in each round, but still under half of the disk's rate. What bounds them then was not traced. The limits
stay, since they protect live jobs, and that cost could not be told from the noise.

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

`sealrun-lab chores` and `sealrun-lab repair` have [figures](../docs/performance.md#a-hosts-chores). The outside check's scene
`chores_while_off` does the chores under a live load, crashes and lost messages. Neither found anything that the simulator had not.

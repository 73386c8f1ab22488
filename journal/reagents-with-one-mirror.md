# Reagents with one mirror

**Problem.** A worker with one mirror has no second witness. If the mirror and the worker's disk both go back, with a reboot, that looks just like a power cut
of both, and a spent key runs again. If only the mirror is lost, a worker that starts cannot tell whether a copy ran its queue, and ends it `interrupted`.

**Proposal.** Such a worker would accept and start no `require_key` job, unless `worker.toml` allowed it. It would answer "not now", and say why. We estimated
under 50 lines, in admission and the gate. It was not built.

| It would gain | It would cost |
|---|---|
| No reagent would depend on two disks unless somebody had chosen that. | Every lab with one node would have to add a line or a node, and the smallest set-up has one relay. |
| A sole mirror's new disk would spend no queue of reagents. | Draining a cluster down to one node would hold its reagents. |
| | About 300 regression scripts would need the line. |

**Why not.** The promise is that any one disk may be lost, restored or cloned, and one mirror keeps it: each second run takes the worker's disk too. The
`interrupted` queue is a true answer, since a copy may have run it. And the line that allows reagents would be the first thing that every small lab added, after
which the rule would protect nobody.

[The model of gaps](models/gap.py) shows the same boundary with three mirrors: once every mirror that a worker hears may confirm anything, no rule of the worker's
keeps a recovered copy from repeating a reagent. More mirrors only raise the number of disks that must fail together, so the remedy is to run three.

# Placing copies by zone and by size

## The problem

A worker took the three nodes that it ranked first by a hash. With nine nodes in three data centres, 5 to 8 of 26 running
workers stalled when one centre went dark. With three small disks and three large ones, workers stopped while the cluster
was 34 to 57% full.

## One function

Workers and mirrors both change members, and two sets of rules would undo each other's moves. So
`placement::Ranking::improve` is a pure function of the relay's list, the members, their size and the caller's view of
each mirror. Each move by choice changes one seat, and lowers first the number of members that share a zone, then the
strain on a disk, and then a rank. A test checks that any set ends as the one that a new worker would found.

## Weights

Three disks of 400 and three of 1,600 should give a small node a seat in a fifth of the sets. These are from 100,000 draws.

| Order of the nodes | A small node's seats, over its due |
|---|---|
| The hash alone | 2.50 |
| The usual weighted rendezvous hash, −ln(1 − u) / size | 1.30 |
| **Pareto sampling**, the odds of u over the odds of the node's share | 0.92 |

The usual formula is exact for one seat, but a large node cannot take a second, so its excess falls on the small ones,
which fill first. Pareto sampling errs the harmless way. Its price is that a new node changes every share, so among unequal
nodes a few logs also move between old ones. Equal nodes keep the order of 0.4.0, so the upgrade moves nothing there.

## Full disks

Weights spread logs, and logs differ in size, so a disk can fill all the same. The rejected options were judged on paper.

| Option | Verdict |
|---|---|
| A node says that it is full | Every log leaves, the node is empty, and every log returns. |
| Weigh by free space | Every result changes every worker's order. |
| A node lowers its own weight in steps, as Ceph's `reweight-by-utilization` does | It is a control loop whose effect lags by hours of copying. |
| **Each log leaves at a fill of its own, between 80 and 95%** | About as many go as must, and nobody keeps any state. |

A log that is a fifth of a disk would cross any fixed gap between leaving and returning. So a move is judged by the fills
after it, for which mirrors report what they hold of each worker. A node announces its fill in steps of 2%, since every
worker is sent the list. The first build compared whole lists for the [all-clear](all-clear.md), which then never came.
It also let a log return to the emptiest known disk. The simulator gave only the full one a size, and the log moved for ever.

## A dark zone

A member that is silent for five minutes is replaced only in a way that keeps the zones apart. Otherwise a third of all data
would be copied onto the other two zones during the outage, and back after it. The price is that a second failure meanwhile
stops the workers that it touches. A host who knows that the zone is gone forgets its nodes, and copies then come before zones.

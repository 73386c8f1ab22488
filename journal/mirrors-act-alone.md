# When and how mirrors hand a log over by themselves

**Problem.** The [handover](handovers.md) says how a set is decided. It leaves open who begins one for a worker that is off, how the
bytes move, and when an old copy may go. Until then the [all-clear](all-clear.md) was true but useless: it waited for every absent
worker. The aims were that a host never asks a lab anything, and that a reboot with 3,500 absent workers heals within a minute.

## Decisions

Only the chosen options were built. The others were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| Who proposes? | Any member, after a wait that depends on its seat and the worker. It first asks all members, and stands back if one is proposing. | A fixed member may be the lost one. Bidding at once would have three rivals for every log after a power cut. |
| When is a worker absent? | No member has had a call for 15 s, which is one and a half heartbeats. | The relay's word that it is not connected is quicker, but would seal the set of each worker that restarts or dials again. |
| Who moves the bytes? | Each new member pulls them, the bulk before the seal. | If the proposer pushed them they would cross twice. Sealing first leaves a set that serves nobody when the newcomer has no room. |
| Which small results? | All that a member lacks, unless no mirror leaves. | The model has every member take the union. After a mere reboot the witness would then copy every result, which is half as much again as the cluster stores. |
| Which left items? | All, without the policy or the quotas. | A survey's rules would refuse a confirmed cancel on a mirror that is at its quota. |
| Large results? | They follow by the surveys, and the chain keeps every earlier member a source. | Copying them before the decision would keep a journal short for as long as terabytes take. |
| When does an old copy go? | Once every member has the log, and this mirror's own survey has found each of its blobs and items on a quorum. | At the handover, the blobs have yet to move. At the worker's word, a full disk would stay full for months. |
| Does a reboot withhold the all-clear? | Yes, so the host knows when it has healed. | The data could bear a lost disk without that, but a node that is merely down would then stop workers. |
| Does a log of 0.4.0? | Only once it is short. It is then marked as needing its worker. | Withholding at once would forbid even the first disk after an upgrade, which such a log can bear. |

## What the code added

- A newcomer has never seen the worker log in, so it knew of no institute, and would have refused its blobs. The proposer now names the
  institute. Repairs pass its quota. A move for balance does not, or a lab could store without limit by letting its data drift away.
- `reclaim` is run node by node, and the other members would have made the log again in between. One reclaimed member now stops all
  handovers of that log.
- A spare may hold a longer log of a history that the worker has given up. That would pass for filled, so such a mirror refuses to join
  until it has dropped it.
- A node that may have been forgotten first took no part at all. One that stays a member would then have held up its logs for good. Now
  one member in good standing is enough.
- Fills first copied only results. A witness has neither a deleted result nor its tombstone, so a few moves lost every tombstone, and the
  simulator found a `worker recover` that waited for ever. They are copied too. A mirror cannot check one, so a lying source can keep a result
  from a newcomer in that way.
- The simulator also found a set that was sealed although the two members that lagged had full disks, and two copies of a worker whose
  fills undid each other for ever. Members now report their room first, and a fill under a lower ballot is refused.
- The list of disks on which left items relied is gone, since the items now move with the log.

At first a survey made a quorum's copies and no more, so an uncollected result
[lost its spare third copy in a move](bugs/a-move-lost-the-spare-copy.md).

## Measured

`bench/chores.py` times each chore from the node's start until every node gives the all-clear. It ran three nodes on one 32-core machine,
which other builds and tests kept at a load of 60 to 130. Each cell has three runs, in seconds.

| Absent workers | A reboot | A new disk | A power cut of all three |
|---|---|---|---|
| 3,500, with one job each | 28.8, 36.6, 30.7 | 37.1, 39.3, 49.3 | 34.2, 32.4, 45.4 |
| 8, with 720 MB of small results | 4.7, 4.8, 4.7 | 13.1, 10.1, 10.2 | 18.0, 17.1, 17.5 |
| 8, with 960 MB of large results | 5.1, 5.1, 5.0 | 9.1, 8.1, 9.0 | 17.9, 17.8, 18.0 |

About 5 s is the census and the surveys, whatever the size. A power cut adds the 15 s for which mirrors wait for workers. A mirror begins
one attempt in 5 ms at most, so that its commits keep most of their thread, and 3,500 then take 17.5 s. Only the rebooted mirror knows
of its doubt, so it proposes them all.

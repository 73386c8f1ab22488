# When a disk can go

## The problem

A node said that the next disk could go once the registers were copied. It knew nothing of workers' journals, which only a
running worker moves. A model that followed the hosting guide with a worker off [lost results and ran a reagent
twice](bugs/chores-lose-an-absent-workers-data.md), with every health check green.

## Options

Only the last was built. The others were judged on paper.

| Option | Verdict |
|---|---|
| Each mirror checks that the members of its journals are still listed | It needs no messages. But an empty disk holds nothing and so objects to nothing, and a member that was reclaimed or restored is still listed. |
| Mirrors compare a digest of all their journals' ends | With 3,500 workers some journal is always moving, so the digests would never agree. |
| Every member must have every entry | A worker that is switched off during a node's reboot would hold up all chores until it ran, although its commits are on two disks and all three vote. |
| Each journal is checked once, against the end that it had when the check began, and mirrors poll each other for what is short | Built. |

One check is enough because a later commit is on a quorum by itself. What can undo it is a new disk, a restore or a reclaim.
The first two need a restart, and each draws a new *run*. A count is believed only if it was made under the runs that its reader
knows, so a node cannot be misled by a peer that has yet to notice.

Results and left items are counted by the surveys in which mirrors repair them. A worker that those find short is short here too.

`relay status` used to read a file that the node touched every second, and that counted for three. It now asks the node.

## What went wrong

- A draining node first needed the whole cluster's all-clear too. Two regression scripts then never retired the only node, since a
  journal with one mirror never gets one. A draining node now speaks only of what it holds.
- The mutant that lets a count grow old survived 300 seeds. The story made a mirror mute only after its chore, when its peers had heard of it.

## Cost

In `census/tests.rs`, 12 mirrors hold 35,000 journals. Once those are checked, the mirrors send within 10% of what they send with no
workers, and so they do after a disk is lost and 8,750 workers are short. The check is over within 15 simulated seconds, and every node has
named all 8,750 within 20. Each mirror also looks at each of its journals in memory once a second, in steps of 2,048. That was not timed.

## Limits

- A worker that is off holds up every further chore once one of its mirrors is gone, until it runs or is reclaimed.
- Another node may go on giving the all-clear for a second after a node has died, and for 6 s after a mirror has fallen silent.
- A worker whose mirrors are partly the relay's and partly its lab's counts as short.

# One node down and one rebooted stop a whole fleet's reagents even after both are back, until every absent worker has run

**Open.** Found by a model that tested the real programs. `testing/regressions/history/a-restart-during-a-nodes-outage-stops-a-fleets-reagents-for-good.py` shows it.

No disk is lost or restored, and nothing lies. One node is down, and another reboots, as when two lose power and one is slow to return. Then either:

1. the coordinator's worker restarts, and the first node stays down for 10 s more; or
2. nothing else happens, but the cluster has a fourth node and the first stays down for 5 minutes (`SLOW=1`).

The host starts the missing node, which is the recipe in hosting.md, and gets the all-clear. No reagent runs on any worker of the fleet: the
coordinator "lacks the spent keys of away", a worker that is switched off. The hub also has a pause for its owner. A third of the target's
workers are off, some for months, so the only way out is `--without`, which allows a second run. The documents say that this state only
waits for the node or the host. It is worse than that: it turns into a wait for every worker, which is otherwise reached by losing disks.

Both cases fail 3 of 3. Their controls, in which the second node only restarts its process, pass 2 of 2.

**Cause.** A worker names the silent member in `Manifest::unheard`. `become_leader` (journal/src/election.rs) takes that list after
`WITNESS_PATIENCE`, and `Leader::note_awaited` (leader/restored.rs) once the member is replaced for its silence. Both turn the open question into
a `Gap`, and the member is never asked again, although it returns with its disk and could answer. `pause_if_gap` (worker/src/machine/pauses.rs)
then calls `doubt_books`, which begins a census in a new round.

**Elsewhere.** Every running worker that has both nodes gets the owner's pause in case 2, so one such outage reaches many labs at once.

**Fix.** Keep `unheard` across a start and a change of members, and hold reagents only until that member answers or is lost. Make it a gap only then.

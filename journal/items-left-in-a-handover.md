# Items that are left during a handover

**Problem.** Mirrors need every member to finish a handover. If one died after the seal, no job or cancel could be left for an
absent worker until that node returned. Two scripts showed it.

| Option | Verdict |
|---|---|
| A majority finishes. | The model's `MajorityActsAlone` loses a commit. |
| A majority finishes once all are known to have been sealed. | Dropped on paper. A leader may count a rebooted voter only because every survivor has seen any handover by mirrors. |
| A sealed member takes items as before. | The model's `LeftWhileSealed` starts a cancelled job. |
| An item voids the member's promise. | Dropped on paper. A later ballot must adopt an offer that the dead member has signed, and that was filled without the item. |
| A sealed member takes items if it stays in the next set. | Dropped on paper. A restored member that leaves would complete the majority, and it does not help if a member that stays has died. |
| The user also gives the item to most of each set that may come next. | Chosen. It changes no rule of ballots. |

**How.** A mirror's seal names the set that it proposes, and each member stores those with its promise. Any set that is decided was
first offered on the promises of a majority, and one of those members also took the item. If it took it before that promise, the
fill brought it. Otherwise its answer named that set, and the client waited for a majority of that.

A first idea let any newcomer with a copy take items. But such a copy may be dropped as unused, with the item. So a newcomer takes
them only once a sealed member has told it, and from then on keeps its copy until the next set opens.

**Releases.** The answer stays *elsewhere*, with a new field, so a client of ddc48bfc counts nothing. A seal that names no set, as a
worker's or an older mirror's, stops items as before.

**Cost.** If the newcomer's copy is needed, leaving takes one more try, about half a second.

**Checked.** The model of holdings has the rule, and `OneSuccessorKeeps` fails there. It has one proposer and no restores, so rival
proposals rest on the argument above and on the simulator.

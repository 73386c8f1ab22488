# Generations of the relay's registers

**Problem.** A fleet's key ran twice in three ways, which models that reviewed the fleet's fixes found. In each, the key's
worker was off, the relay had lost its claim, and the second worker had no sign of that:

- most nodes went back to a snapshot and rebooted, and the second worker had been idle;
- two of three disks were lost, the third had missed the claim, and the second worker was new;
- every disk was lost, and with them the use of the first worker's ticket.

**Decision.** The mirrors say when they cannot vouch for their registers. One that regains its vote while most have none
draws a new *generation*. A worker that meets one uploads its keys again, leaves a mark under it, and starts no reagent until
every other worker of the roster has done so. An unused ticket of an earlier generation counts as such a worker. This is the
wait that new workers had already, so no new round was needed.

## Why a plain reboot can need a person

With every worker on, it does not. But take two runs in which worker A is off and the only node has rebooted. In one, A ran
a key after a snapshot, and the node is back on that snapshot. In the other, A was switched off at the time of that snapshot,
and the node lost power then. The node's disk, its memory and worker B are the same in both. So B starts the key in both or
in neither, and only A or a person can tell them apart.

| Other ways | Why not |
|---|---|
| A leaves word when it stops | The snapshot can have that word, from before A's next start. |
| A lease on A's marks | A renews it after the snapshot, which then looks like A's being off. |
| A mark of a clean shutdown on the node | A snapshot of a stopped node has it too. |
| A second memo on another disk | A snapshot of the whole machine takes that back too. |

So the wait is shown as a pause, which names the workers, ends by itself once they have run, and which `worker resume ID` or
`fleet resume WORKER ID` ends sooner.

## Costs

- After a power cut of the relay, a reboot of its only node, its growth from one node, the forgetting of a node
  while another is away, or the upgrade to 0.4.0, one worker
  that is off or one old unused ticket holds up the fleet's reagents. Each worker needs its own `resume`. Nodes that reboot
  one at a time cost nothing.
- Every worker of a fleet asks the mirrors for the generation every 30 s.
- Each generation adds 16 bytes for each spent key to each mirror, and they are never trimmed.
- Claims' answers, rosters' answers, pages, tickets and the upload's record have one more field.

## What is left

The first worker may be missing from the roster altogether, since it was removed, or
[enrolled after the snapshot](bugs/a-restored-relay-lets-a-fleets-key-run-twice.md). A snapshot with memory begins no generation.

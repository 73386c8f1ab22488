# A node's mark

**Problem.** One of three nodes is down, and another reboots in good order. Its [memo](snapshots.md) is gone, so it looks like a restored
snapshot. Reagents, starting workers and absent workers' results then waited for the first node, or for the host's `vouch`.

## The rule

A mark is the memo, saved on the disk beside a ticket that another node keeps in memory. The mirror falls mute, gets the ticket, saves the mark
and stops. At its next start it stays mute until the holder has taken the ticket back, even if it still has its memo. The holder says once
that the ticket counts, and the mirror then judges its store by the mark as it would by its memo.

So nothing else changes: workers, registers and handovers see a node whose process has restarted. The mirror had to be mute for that. Otherwise it
would first have reported a doubt, which each of them would have had to take back.

`testing/model/tests/marks.rs` searches two stops, two writes and one restore, with lost, late and repeated messages.

| Rule | Result |
|---|---|
| The holder vouches as often as it is asked. | A snapshot of the stopped node passes for current. |
| A node that has its memo, or gets no answer, goes on without withdrawing the mark. | The same. |
| The node serves until it exits. | A snapshot from just after the mark passes. |
| The node draws its own ticket. | A late copy of its message has the ticket held again. |
| **The holder draws it, and the node is mute from before that until it has given it back.** | Holds. |

These were only reasoned about:

- **A mark with every node that is up.** One that is cut off at the return would keep its ticket, so the node would have to wait for them all.
- **A ticket on the holder's disk.** It would survive a reboot of both. But two restored disks would then vouch for each other, which they cannot today.
- **A ticket that expires.** The mute node could go on after that time. It would make a clock the proof that no job has started.

## The price

A node that has left a mark does not serve without the holder. If the holder dies for good while that node is stopped, and the third returns,
two of three are up and nothing works. That lasts until the host forgets the holder, or vouches. No rule avoids it, since the holder may only be cut off,
and would then vouch for the stopped disk after that had confirmed more.

So a node leaves a mark only when it needs one, which is when another is down. One that stopped in order within the last two minutes does not count,
because that is how a whole cluster is shut down, and the holder would be the next. The first design lacked this exception. Any orderly shutdown that one
node did not survive would then have had one chance in three of stopping the other two.

## What is left

- **A power cut leaves no mark,** and a lab's own mirror leaves none either. [Those waits stay](one-node-down.md#waits-that-stay).
- **Two restores and a cut.** The node runs on an older disk, which knows of no mark, and is then given the marked one again. The model finds this. The holder
  drops a ticket when it hears from that mirror, and such a run polls it every second, so the two must also be cut off from each other throughout.

The stories are in `testing/sim/src/story/scripted/marks.rs`, and the mutants in `outages.toml`.

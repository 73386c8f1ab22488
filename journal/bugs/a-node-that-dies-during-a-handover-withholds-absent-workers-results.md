# One node that dies while data spreads to a new node leaves absent workers' sets sealed, so their results cannot be fetched and no job can be left

Found by a model that tested the real programs. `testing/regressions/hosting/a-node-that-dies-during-a-handover-withholds-absent-workers-results.py` shows it.

**What a host does.** Adds a fourth node while 12 workers are off. The nodes are 100 ms apart. One old node dies while the mirrors are moving
the journals. No node has rebooted, and the other three stay up.

**What they see.** For 4 to 6 of the 12 workers, `fetch` gets no answer in 30 s, and `submit --leave` fails, although two of each one's three
mirrors are up and well. From the code, that lasts until the node returns or is forgotten, or the worker is switched on. The guide's
recovery table has no such case.

**How often.** 5 of 5. The control, in which the node dies after the moves, passes 2 of 2. With nodes 40 ms apart and tiny journals, the kill came too late.

**Cause.** The members have sealed the set, and a sealed member counts in no check (`Check::has_left_set`) and takes no item (`Mirror::take`).
Only a finished handover opens it. But `Case::whom_to_ask` (crates/mirror/src/handover/choice.rs) returns `Blocked` as soon as any member is
`Down`, also if the set is already sealed. So the majority that could finish never tries. The rule that every member must answer guards the
*start* of a handover, and here turns a tolerated fault into an outage.

**The same mistake elsewhere.** From the code: the handovers that follow every reboot, drain and new disk have the same window. With a
thousand absent workers and 64 attempts at a time, some are always in it.

**Fix.** The set stays sealed, but [serves results](node-that-dies-in-a-handover-strands-results.md) and
[takes left items](../items-left-in-a-handover.md).

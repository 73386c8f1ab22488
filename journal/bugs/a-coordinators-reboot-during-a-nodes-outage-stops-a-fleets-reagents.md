# A reboot of the coordinator's machine during a node's outage stops a fleet's reagents until every absent worker has run

**[Fixed](../one-node-down.md#a-coordinators-host-restarts), but for the spare.** Found by a model that tested the real programs, and what [a fix](a-restart-during-a-nodes-outage-stops-a-fleets-reagents-for-good.md) leaves.
`testing/regressions/history/a-coordinators-reboot-during-a-nodes-outage-stops-a-fleets-reagents.py` shows it.

One node is down, and another reboots. Then the coordinator's machine reboots too, or a spare replaces the first node after 5 minutes (`SLOW=1`). The worker
has a gap, and the coordinator waits for every worker's keys even once the node is back.

**What was first thought.** After a reboot the worker's own disk may have gone back too, so it may have said things that it has forgotten, which no wait of its jobs
covers. A replaced member gives up its log when it returns, and with it the evidence. Not replacing it would leave the journal on two mirrors for as long as it is down.

# Three gaps in generations

**Found by** a model that reviewed [generations](../generations.md). The simulator found the second too. The scripts are in
`testing/regressions/fleet/`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two of three disks were lost, one or both nodes were forgotten, and a new worker ran a spent key. | A mirror counted only the nodes that were still listed. | When a node leaves the list, a mirror begins a generation unless enough of the old list still vote. | `key-runs-twice-after-a-lost-node-is-forgotten.py` |
| After a node was added, reagents waited for a worker that was on but idle. | It asked the mirrors only when it saw a node return. | It asks whenever the nodes are listed, and every 30 s. | `adding-a-node-stalls-reagents-for-an-idle-worker.py` |
| The wait went on for 5 minutes after `fleet remove`. | Nothing read the roster meanwhile. | Each look for marks does. | `following-the-advice-does-not-end-the-wait.py` |

[The coordinator](../coordinator.md) has since replaced generations, and the scripts ask the same of it.
